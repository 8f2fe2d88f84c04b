# `status` and `audit` with 900 workers

## Problem

`status` of 900 workers on 48 machines took 7 to 9 s, and the goal was 2 s. It asks every worker, because only a worker knows the round that it has published, and `audit` does so for each one's findings.
`python -m benchmarks.performance.queries` reproduced that with only 60 workers, in six namespaces of which one drops connections: 6.6 to 6.7 s, and 7.1 to 7.7 s with 5% of the workers down. `audit` took 7.0 to 8.1 s.

| Part | Time | Limit |
|---|---|---|
| Imports and the interpreter's exit | 1.1 to 1.2 s of CPU | 0.4 s for Python, NumPy, Typer and OpenSSL |
| The view, from nine workers | Four round trips, and `audit` made that query twice | 0.2 s |
| A handshake with each worker | 2.4 ms of CPU, so 2.2 s for 900 | |
| A site that drops connections, or a machine that is off | 5 s | One round trip of the slowest link |

**Wrong guess.** I took the timeout for the cause on the real machines too. There, every worker had a round in the result, and the command shared three cores with 19 workers.
So it still took 5.1 to 5.8 s after the first three changes below. Both causes are real, and each needed its own change.

## Changes

| Change | Gain by itself |
|---|---|
| A site that accepts no connection, and a worker that the view lists as unreachable, are given up after 0.75 s without progress. One connection to a site restores the full timeout for its workers | 4.25 s, where there is one |
| The manifest no longer imports PyArrow. The collector rests during the imports and at the exit | 1.5 s of CPU became 1.0, with 60 workers |
| `audit` fetches amendments only if a worker has a later version | Four round trips |
| TLS sends no chain. OpenSSL had built and verified one in each handshake, and the peer had parsed it | 1.7 ms became 1.3 to 1.4 for the client, and 1.15 became 0.85 for the server. Workers gain that too |
| Above 64 workers, the command asks one in 16, which asks 15 others of its site. Each signs its answer with the command's nonce. The command itself asks every worker whose answer is missing or invalid | 57 handshakes and 900 signatures instead of 900 handshakes |

With 60 workers on four saturated cores, `status` now takes 1.9 to 2.0 s, and 2.5 to 3.0 s with 5% down. Up to 64 workers, the first query waits 0.5 s for one of its five that is down.
With 90, and so with relays, it took 2.3 to 2.6 s, and 5.4 s once while tests starved the workers.
900 workers in namespaces did not begin to train in 200 s on 32 cores, because a deployed worker has no slower clock. So only real machines give that figure.

The cost is that a whole site with a round trip above 0.75 s has no rounds in the result, unless the job has a longer liveness timeout. Such a site cannot keep up under the default one either.

## Rejected

| Option | Why |
|---|---|
| Every round from the others' logs, without any further query | It is a lower bound, so two kits could differ, and a read-only kit would show none. That is a known issue of workers without an address, and would spread to all |
| A timeout of 1 s for each dial | A lost SYN is repeated after 1 s, so 2% loss would hide 4% of the workers. A busy loop also sees its timers before its sockets |
| Both queries at once | Behind a proxy with a limit on its clients, 900 tunnels could starve the query for the view |
| Two threads for the handshakes. They were in 5739e979 | 750 queries took 1.4 to 1.8 s instead of 2.1, and three threads 1.7 to 1.9. A loaded machine has no second core, and the relays made them useless |
| uvloop | 7% of the queries' CPU time, and another import |
| Unsigned answers from a relay | One attacker could falsify 15 workers' rounds and findings |

`audit` still waits up to `--wait-seconds` while a connected worker is underweighted, as documented. That was 10 of its 14.7 s on the real machines.

**Tests:** `tests/client/test_queries.py`, `tests/client/test_relays.py`.
