# ONNX Runtime dialled its vendor

**Found by** a test of the proxy that failed once in two runs of the whole suite. Its mock proxy had received a `CONNECT` for a telemetry host.

**Cause.** ONNX Runtime 1.32 starts an uploader thread by default. An earlier test in the same process had imported it, and the thread followed the later test's `https_proxy`.
The export of a PyTorch module imports it too, on a machine with private data.

**Fix.** The export sets `ORT_DISABLE_TELEMETRY=1` before that import, unless the user has set it. So do the tests. The proxy test is unchanged.
