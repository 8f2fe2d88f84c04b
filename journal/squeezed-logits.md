# A module that ends in `squeeze()` could not score one row

An independent test of the PyTorch clients found that `predict` refused a file with one row. `squeeze()`
turns that row's logit into a scalar, which the shape check did not accept. A scalar now counts as one row.
The test is `test_module_that_ends_in_squeeze_scores_one_row`.
