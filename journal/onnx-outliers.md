# An ONNX graph gave wrong scores on outliers

**Found by** an independent test of the clients.

**How it showed.** With `logsigmoid(6 * x)`, 1,915 of 100,000 scores were over 1% off, and 4 were NaN. The export also printed PyTorch's warnings, and an `EmbeddingBag` took 42 s for 32,000 rows.

**Cause.** The comparison drew values up to 1, and encoded ones reach 10. PyTorch exports `logsigmoid` inexactly, and `EmbeddingBag` as a loop that appends to a sequence.

**Fix.** A tenth of the tested values reach the encoding's limit. Both functions are traced as equivalent operators, and the exporter's messages are suppressed.

**Tests:** `tests/pytorch/test_onnx_operators.py` and `test_onnx_graph_is_compared_on_outliers`.
