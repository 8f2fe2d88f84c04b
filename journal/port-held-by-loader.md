# A loader's subprocesses kept the worker's port

An independent test of the PyTorch clients killed a program whose `DataLoader` had subprocesses. They had
inherited the listening socket and never exited, so every restart failed with "address already in use".

A forked child now closes every socket on the worker's port. Starting the subprocesses before the worker
would not cover later epochs or validation loaders. Each fork lists the open descriptors once. The test is
`test_forked_child_does_not_keep_the_port`.

A review of `gradmesh stop` found a gap: the worker unregistered its port at the stop request, but held it until the state directory was released, so a child forked
in between kept it. The port now stays registered until it is closed. Sixteen stops of real programs did not hit that interval;
`test_child_that_is_forked_during_a_stop_does_not_keep_the_port` forks in it.
