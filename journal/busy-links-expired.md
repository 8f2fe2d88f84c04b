# A link that carried a vector counted as broken

**Found by** independent tests of the runtime and of wide-area layouts. At 10 Mbit/s, eight workers held 63 elections and
completed no round in 180 s. One worker at 4 Mbit/s ended with weight 0.

**Cause.** Only a whole message counted as a sign of life, and probes wait behind up to 576 KiB. The expired link forgot its
transfers, so each vector was queued again behind its first copy.

**Fix.** The transport reports the bytes of an incomplete message. They count as an answer, and the receiver answers the sender
in each tick. An expired link keeps its record of transfers, since the connection still has them. Time in which a transfer is in
progress is not charged to the leader. Smaller slices were not tried: they would only lower the rate at which this begins.

**Result.** The same eight workers completed 24 rounds in 180 s, as many as with a liveness timeout of 30 s.

**Cost.** One small message in each tick on a link that receives a vector.

**Tests.** `test_a_transfer_that_takes_many_link_timeouts_breaks_no_link` and `tests/transport/test_partial_messages.py`.
