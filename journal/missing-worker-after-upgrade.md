# An upgrade erased a missing worker from a finished result

An independent test of the operator's tools upgraded a finished run whose model lacked worker 0. The new
result named nobody, and the audit passed.

A worker of release 0.3.0 never listed itself as missing, and the lowest index among equal models gave the
result. The result is now that of a worker whose list equals the majority's, as in the report of that release.
The test is `test_the_typical_import_has_the_missing_workers_of_the_majority`.
