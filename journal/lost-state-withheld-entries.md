# A lost state at a change of parents withheld entries

**Found by** `test_lying_children_change_no_honest_weight_and_fail_no_audit`, when forwarded inputs changed which packets its 2% of loss hit. The job needed a repair of one round. Seventeen other seeds did not.

**How it showed.** A worker left a barred aggregator, and pushed to the leader, which used that push. The worker then got no entry for two rounds, and missed a step.

**Cause.** The packet with its `PeerState` was lost. Only that message makes a neighbor a child, but a parent accepts a push from anybody. The sender notices a loss by a probe, after several rounds.
Every change of the term has the same window, for each worker.

**Fix.** A push takes along a state that the parent has not acknowledged. That adds no packet.

**Not built:** a probe as soon as a later packet is acknowledged. It would repair every kind of loss sooner, but a premature message is unacknowledged on purpose, and a small packet may overtake a large one.

**Test.** `tests/protocol/test_lost_states.py`.
