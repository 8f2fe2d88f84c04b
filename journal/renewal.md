# Changing a deployed job without provisioning it again

These are design arguments; nothing here needed a measurement.

**Certificates.** A worker's TLS key also signs its gossip, and its public half is in the signed
manifest. Renewal therefore certifies the same key again: the operator needs no secret of the worker,
and no amendment. I considered spreading certificates as amendments, which would spare the copy to
each site. But an expired worker cannot connect to receive one, and every worker would log all 1,000.
The worker polls its `certificate.pem` instead of waiting for SIGHUP, because a mounted secret changes
without a signal.

**Allowances.** `members allow` is an amendment, which already travels in the header of every message.
A peer thus learns the higher limit no later than the first push that uses it. Lowering is refused:
the worker's net outflow returns to a lower limit only over many rounds, and would get it accused.

**Stop.** A stop is a query, not an amendment, because an amendment is permanent and would stop every
resumed worker again. The cost is that it does not reach outbound-only workers; `stop` names them.
