# A loader's subprocesses kept the worker's port

An independent test of the PyTorch clients killed a program whose `DataLoader` had subprocesses. They had
inherited the listening socket and never exited, so every restart failed with "address already in use".

A forked child now closes every socket on the worker's port. Starting the subprocesses before the worker
would not cover later epochs or validation loaders. Each fork lists the open descriptors once. The test is
`test_forked_child_does_not_keep_the_port`.
