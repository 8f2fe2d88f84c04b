# An ONNX graph scored only its first 127 rows

**Found by** an independent test of the clients.

**How it showed.** `export` accepted a module that calls `x.split(128)`, and its graph returned 127 scores for 1,000 rows.

**Cause.** The three example rows make one chunk. The row count stayed symbolic, and the exporter recorded its bound only outside the graph.

**Fix.** `export` refuses a graph whose row count has a bound below 16,777,216.

A second independent test found that the exporter does not record every condition: `math.ceil(row_count / 128)` chunks left no bound. Nor did `tensor_split`
or a branch on the parity. `export` now compares the graph in ONNX Runtime with the module at seven row counts, and refuses a fixed slice of more rows than those cover.
The rows have both signs, zeros and random keys, because a third test found a wrong `atan2` that positive values did not show.
A tolerance of 5% accepted a module that subtracts its batch's mean, for some weights. It is now 0.2%, except in half precision.

**Tests:** the `test_onnx_graph_` tests in `tests/pytorch/test_module_errors.py`.
