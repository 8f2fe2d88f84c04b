# A late worker could miss the final model after an upgrade

An independent test of the operator's tools upgraded a job that had finished on five of nine workers. In about
one start of 13, one late worker got no model.

Each finished worker imports a version with its own digest. The late worker kept the first certificate, and
pulled from a neighbor with another. For an import, it now pulls only from a holder of that version, and
otherwise forgets the certificate. The test is
`test_late_workers_get_a_model_from_workers_with_different_imports`.
