# The online audit omitted most findings

Three independent tests found that it had the findings of only five fixed workers, none for a corrupt log, and
none from before a restart. A review noted that a power loss erased them from the event log.

Findings were only in memory, and the audit asked a sample. The commit log now keeps the latest four. The
audit asks every dialable worker, and those relay the latest signed finding of each neighbor, which covers
outbound-only workers. An audit therefore takes one more query of each worker, and 5 s more if one does not
answer.

The tests are `test_a_finding_survives_a_power_loss` and
`test_the_audit_has_the_finding_of_a_worker_without_an_address`.
