# Waits for other workers ended healthy terms

**Found by** the fuzzer (seed 710576), and by an independent test of PyTorch loops, in which a validation pause of 15 s on half of the
workers started a term and so discarded the optimizer's state.

**Cause.** `LeaderTimer` excused the wait for the start only since its latest update, and every poll of the core had already charged that
time. It did not excuse a wait for gradients at all, and half of the members can end a term without being a quorum.

**Fix.** The timer keeps the excuse as state. Workers report an overdue gradient up the tree, and the leader announces a wait if no
quorum exists without them.

**Tried.** Excusing every lack of reports kept a leader with an outdated version. Using the mask of lagging workers kept one with a hung
sync (seed 720967), because that mask expires only at a version.

Stalls under blocked dials have other causes too: relayed-co-signers.md.

**Tests.** `tests/protocol/test_stalls.py`.
