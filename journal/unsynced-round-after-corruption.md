# A worker with a corrupt log pushed a round before its first sync

**Found by** the fuzzer (seed 720061), as a violation of `push_durability` by 9 of 42 workers. The final model was within its tolerance.

**Cause.** A term's first entry [does not wait for a commit](stalled-syncs.md), and it stated the round of the state that the process
had started with. After a corruption, that round comes from the discarded log, and the new log does not have it yet.

**Fix.** That entry has round 0 and nonce 0. Omitting only the round was rejected: a version could then list the nonce, and the process
would count as caught up, although the leader had not received its round. Both values follow in the first committed entry.

**Cost.** A restarted worker begins to catch up only after its first sync.

**Tests.** `tests/verification/test_push_durability.py`, and the seed in `tests/verification/test_fuzz.py`.
