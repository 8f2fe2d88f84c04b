# A connected quorum stalled because its co-signers could not dial the leader

**Found by** the fuzzer (seed 700184) and an independent test of recorded histories. Two sites of ten workers, joined by one allowed
dial, made no round in 75 s. Without the defence they trained.

**Cause.** Decisions and receipts travelled only on a connection from the co-signer to the leader. The co-signers of a term come from all
sites that the job file lets dial the leader. Choosing them by their routes would let a leader select colluders.

**Fix.** A co-signer whose dial has no answer sends its messages along its path in the push tree, and the leader replies along the same
route (`protocol/tunnels.py`). The sender signs each message and its route. Relays store nothing, and the ends repeat what is lost as on any
link. The same job made 1,430 rounds in 75 s. The fuzzer's `availability` rule no longer excuses co-signers without a direct dial.

**Cost.** A relayed co-signer gets all of the leader's input through its relays. Both ends copy and hash each message on the event loop.
A relay can withhold the messages, which ends the term if too few co-signers remain.

**Not fixed.** A job tries its leaders one at a time, in about one liveness timeout each. In seed 710576, a quorum can reach only 3 of 40 terms' leaders,
and the job exceeds the bound of 20 liveness timeouts. A faster search needs every worker to know the working dials of all others.
A worker's own paths do not suffice: a certificate starts the lowest term that any complaint accepts, so that attackers cannot skip to a colluder.

**Tried.** In that seed, a leader with too few workers waits for the whole start timeout before it resigns. If it resigns at once, the first version comes after
11.9 s instead of 15.1 s, within the bound. We did not keep that. It saves one start timeout, and leaves the search as slow. And while hundreds of workers start,
some required one is nearly always running but not yet in the tree, so healthy leaders would resign too. We did not measure that.

**Tests.** `tests/protocol/test_tunnels.py`, and `test_a_defended_job_trains_through_a_single_allowed_dial`. Seed 710576 is an expected failure in
`tests/verification/test_fuzz.py`.
