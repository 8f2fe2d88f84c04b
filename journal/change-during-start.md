# A change during a run's start was never applied

An independent test of the operator's tools removed a worker while the others loaded their shards. The command
succeeded, and the workers counted that one as absent to the end.

They had read the amendments, and did not listen yet. A worker now reads its kit's amendments again once it
listens, so either the file or the command reaches it. The test is
`test_a_change_reaches_workers_that_have_already_read_their_kits`.
