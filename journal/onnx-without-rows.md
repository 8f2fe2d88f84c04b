# An ONNX graph failed on 0 rows

An independent test of the data connectors found this with the module of docs/pytorch.md. PyTorch exports `EmbeddingBag` as a loop over
the rows, and ONNX Runtime cannot concatenate an empty sequence. The graph of a module now appends one row of zeros, and drops its score.
The test is `test_onnx_graph_of_an_embedding_bag_scores_any_row_count`.
