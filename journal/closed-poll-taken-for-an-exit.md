# `stop KITS` took a closed connection for an exit

**Found by** an independent test of the operator's tools.

**How it showed.** With 10 ms of latency and 200 ms for each sync, a worker outlived a successful `stop` in 9 of 16 trials, by up to 0.7 s.

**Cause.** A worker closes its connections before its port. The poll that was then in progress failed, and any failure but a timeout counted as the exit.

**Fix.** It takes two such failures in a row. The second poll waits at the open port. Requiring a refused connection would never succeed behind a proxy.

**Cost.** One more poll.

**Test.** `tests/client/test_stop_polling.py`.
