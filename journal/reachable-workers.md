# A waiting worker misreported who was reachable

An independent test of the operator's tools found both errors. With rounds of 12 s, `status` showed 9 of 12
healthy workers as unreachable. Without a quorum, it showed dead workers as training.

During any wait, a worker counted its neighbors, its subtree and everyone who had complained in the term. The
latest version would be right for long rounds, but shows no failure until the round ends. Waiting workers now
exchange the set of workers within each distance up to 16 hops. A dead worker leaves those sets within two
liveness timeouts. At 900 workers, that adds 1.8 kB to each message during a wait.

The tests are `test_a_long_round_shows_only_dead_workers_as_unreachable` and
`test_a_worker_that_dies_without_a_quorum_becomes_unreachable`.
