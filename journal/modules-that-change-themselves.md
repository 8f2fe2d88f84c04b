# Pruning stopped a layer's training, and a merging `eval()` misled early stopping

**Found by** an independent test of the clients.

**How it showed.** After `prune.l1_unstructured` in the loop, the loss was 0.8248 against plain PyTorch's 0.7878. A factory's layer that merges its adapter
in `eval()` stopped early, with 19% more held-out loss. Both jobs exited with 0.

**Cause.** Pruning renames the parameter, which left the job's vector. The scoring module stayed in evaluation mode, so only the first validation merged.

**Fix.** A round that ends with other parameter objects raises `InputError`. Each evaluation returns the module to training mode.

**Tests:** `test_pruning_in_the_loop_is_refused` and `test_each_evaluation_of_a_merging_module_uses_its_own_parameters`.
