# After a divergence, the remaining workers waited for ever

**Found by** independent tests of the protocol and of recorded histories. Each leader in turn exited with 4, until the others had
no quorum. Their logs did not mention the divergence.

**Cause.** The error was local to one process.

**Fix.** Such a worker signs a notice, which all links carry, and exits one link timeout later. A worker without a quorum exits with the
same code if the members without a notice could not continue. A notice
expires when its worker contributes again. An `InputError` of the optimizer takes the same path.

Ending the job at the first notice was rejected: one shard with bad values would stop all sites, with an exit code that is not restarted.

Requiring more notices than the tolerated attackers left a defended job with a small neutral zone waiting, as an independent test showed.

**Cost.** Attackers that hold every candidate, and so could already stop the job, can make the others exit with 4. Their state stays intact.
About 75 bytes in each message for each failed worker.

**Tests.** `tests/worker/test_diverged_deployment.py` and `tests/protocol/test_stalls.py`.
