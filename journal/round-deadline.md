# One deadline for a round

## Problem

Release 0.5.0 kept a round open by guessing why a worker was late: a transfer, a snapshot, a slow gradient or a new parent. Each guess had its own
mask, limit and backoff. One worker at 1/30 of the speed made a job of 30 take 3.5 times as long, and one narrow link 7.5 times.

## Rule

The leader waits for all but `f` of the connected workers, and then until a multiple of that time. docs/algorithm.md has the table.
These options were compared by reasoning and by the simulated scenarios in `tests/protocol/`. The factors are not tuned on real links yet.

| Question | Choice | Rejected |
|---|---|---|
| Who decides that a worker hangs? | The worker. It knows its usual durations, and its event loop still runs. A frozen process loses its link | A timeout at the leader, which cannot tell a first gradient of a minute from a hang |
| When does an aggregator give up? | At twice the time in which half of its subtree answered. Times count from the round's start, so the factors of the levels do not multiply | A flush message from the leader: one more round trip, and a second wait for the flushed sums. The aggregator's own history: an attacker can lengthen it round by round |
| Stale totals below 20 workers | None. One of two workers would be half of the gradient | Reuse at every size, which made PyTorch loops differ from plain PyTorch |
| Pauses longer than a short round | A slack of a quarter of a liveness timeout for each term, refilled at 5% of the time, only for workers that were on time before | A fixed floor, under which a narrow link sets the pace |

## Found by the fuzzer

With only twice the round's time for a worker that had just lost its connection, seeds 720010 and 720011 omitted honest workers of a small job that were
dialing a new parent. A handshake takes longer than a round of 10 ms. They now get the slack too.
