# Revoking the only relay crashed the workers behind it

An independent test of the core revoked the only dialable worker of a site that others needed. They ended with
`KeyError` before they had logged the revocation.

A revocation may disconnect a job, but the plan of the trees assumed a path from every site. Such a worker now
has no planned parent, and waits. It costs nothing. The test is `test_workers_behind_a_revoked_relay_wait`.
