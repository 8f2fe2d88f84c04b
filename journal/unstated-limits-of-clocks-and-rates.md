# The manual omitted two limits

**Found by** independent tests of the core and of the PyTorch wrapper, on real processes.

A worker whose clock was 25 hours behind refused its own certificate, with an error that names the clock. The manual allowed any offset.
A co-signer refused a leader's rate of twice its own, before its loop had changed that rate. The manual stated only a factor of 16.

Both limits are deliberate, so only `docs/guarantees.md` and `docs/pytorch.md` changed, and there is no new test.
