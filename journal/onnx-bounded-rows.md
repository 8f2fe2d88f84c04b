# An ONNX graph scored only its first 127 rows

**Found by** an independent test of the clients.

**How it showed.** `export` accepted a module that calls `x.split(128)`, and its graph returned 127 scores for 1,000 rows.

**Cause.** The three example rows make one chunk. The row count stayed symbolic, and the exporter recorded its bound only outside the graph.

**Fix.** `export` refuses a graph whose row count has a bound below 16,777,216.

**Test:** `test_onnx_graph_with_a_bounded_row_count_is_refused` in `tests/pytorch/test_module_errors.py`.
