# A gradient hook crashed once its table was large

An independent test of the clients found it. A factory's module clamped the gradient of a dense `Embedding` in a hook. With 20,000 keys, every worker died in `aten::clamp`, although `check` had passed.

To save time, the built-in optimizer's replica switched a large table to sparse gradients. It now leaves a table that has hooks as the module created it. Only the used rows are still exchanged, but its backward pass fills the whole table.

The test is `test_a_hook_on_a_large_table_gets_a_dense_gradient`.
