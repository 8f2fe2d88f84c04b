# A warm start never learned a new column behind a normalization

An independent test of the PyTorch clients found it. A module with `BatchNorm1d` before its first layer had the loss of a model without the new column: 0.378, against 0.252 for a cold start.

The warm start set a new input to 0 in every tensor with that axis. The normalization's weight and the layer's column each have a gradient in proportion to the other, so both stayed 0.

Leaving all vectors at their initial values would fail for a model whose linear weights are a vector. So the warm start now tries the initial values in one tensor after another, and keeps them wherever the old scores remain.
One zero factor is left in each product. That costs one more scoring of the probe rows for each tensor that has a new input.

The test is `test_a_new_column_gets_a_gradient_through_a_normalization`.
