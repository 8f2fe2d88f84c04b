# The constructor returned an old model after a restart

An independent test of the PyTorch clients restarted a worker on an empty disk. `MeshOptimizer` returned
round 0 and the initial model, while the job was past round 258. The first task was for the log's last
checkpoint.

That task now waits until the worker has a path to a leader and no peer is ahead, and then takes the current
version. Waiting for admission alone would deadlock a restart of all workers, because admission needs
gradients. The constructor therefore blocks until a leader is reachable. The test is
`test_restart_gives_the_current_model_and_rates`.
