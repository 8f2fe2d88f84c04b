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

## Second version: wait only for what the step would lose

The first rule gave each of the last `f` workers twice the others' time. Simulations showed three faults. Unless stated, they have 30 workers in six sites,
50 ms apart, and rounds of 0.63 s.

| Fault | Before | Change | After |
|---|---|---|---|
| One honest worker of 20 has a round trip of 150 ms, and rounds take 12 ms | Its weight is 0.000, because each total is older than 4 steps on arrival | The 5 rounds that a total covers may take a liveness timeout | Weight 1.000, no step omits it, also at 600 ms and at 0.2 s a vector |
| An aggregator's link takes 2 s a vector | 12.3 times the time, until the term ends | The leader hands over when rounds have become slow | 27 rounds are lost once |
| A worker's sync takes 0.3 s | A leaf: 1.14 times. An aggregator: 1.34 times | A vote that becomes durable after its round stands in for the next one, and only a token bucket pays for waits on a worker with such a total | 1.03 for both, with the first rounds included |

The first change is a real trade-off. An attacker can lengthen rounds of 12 ms to 0.4 s, and looks exactly like a distant honest worker.
A lost worker is a wrong answer and a slow job is not, and jobs with rounds of 0.4 s or more pay nothing.

What failed:

- A burst of two liveness timeouts for one round. The workers then asked for a view change during the wait, and a dead uplink stalled the job for 5 s.
- A token bucket for waits that end without the worker. Each new leader has a full one, so it bounds nothing when terms are short. The parent's evidence
  that pushes still arrive does.
- Up to 5 unacknowledged pushes on a link. An uplink of 1 s a vector then delivered each after 5 s, when it was too old, and the job ran 1.6 times as long. A push now waits for that of an earlier round.
- I blamed the deadline when a narrow link still lost its worker. That worker was downloading a checkpoint which it was about to save itself, because a quorum had certified it first.
  Every worker outside the fastest quorum could do that.

On real processes, with rounds of 0.6 s and a job of 160, a gradient at 1/30 of the speed then still cost 1.35 to 1.49 times, and a sync of 1 s 1.59 times. The last 32 rounds
needed fresh totals, and each waited for that worker. A late total does harm in proportion to the rate, so large jobs now accept one once the rate has decayed.
Steady churn cost 1.19 to 1.43 times, because each kill and each return had a wait of one round. Neither has one now.

## Catching up

With 24 real workers and rounds of 85 ms, a process that ran for 1/30 of the time fell behind in round 7. It then counted as lagging, nobody waited for it, and it
stayed behind until the job ran 393 of its 400 rounds again. In that repair it kept up at 5 rounds a second, so the pace rule was right and only the way back was missing.
A worker that has been absent for 1.5 liveness timeouts now asks for the slow pace, for a bounded time. In the next run it took no repair, and the job took 2.6 times as long instead of 3.4.
That run never lost the worker, so only a simulated test shows the request at work.

- My first version withdrew the request while no entry arrived. A batch of 1 MiB takes a narrow link longer than that, so it asked too rarely. Batches now have at most 16 entries,
  which cut a simulated return from over 12 s to 8 s.
- A link of 367 kbit/s, a third of a worker's mean throughput on an idle machine, keeps its worker. At 114 kbit/s the worker was named. One vector takes 0.4 s there, probes time out behind it,
  and the search for another parent fills the link with TLS handshakes. Timeouts that follow a link's measured round trip would be the next thing to try.

## Four regressions from 0.5.0

Each lost a worker, or stopped a job, in a simulated test that 0.5.0 passed.

| Case | Cause | Change |
|---|---|---|
| Two workers of 20 slow from 2 s to 13 s a gradient | A gradient counted as hung at three times its usual duration. With that fixed, the workers deposed the leader as soon as only one of the two was missing | Eight times. A leader that names any slow worker gets more time; the old condition of more than `f` names stopped no liar |
| A first gradient of 35 s after a restart | The repair waited one start timeout, however far the worker had come | Work of unknown duration gets two, if the worker is connected |
| One validation of 20 takes 8 s | I had taken it for a hang. It was the deadline for the last `f`, which assumes that a late total is still usable | A validation round waits up to the start timeout for workers that are not known to be slow |
| A link of 1,000 s a vector, below 20 workers | Arriving bytes counted as progress without a limit | The worker times its own transfers, and lags while they exceed two start timeouts |

The third is a trade-off: an attacker can now lengthen every validation to 20 s, and `status` names it meanwhile. The other design, in which a later round uses a late validation,
would have to keep every candidate checkpoint until all have reported.

For the fourth, a limit at the leader was rejected on paper. Its backoff would have to survive terms, and would still stall one round in 64 for 40 s.
The first timer counted every acknowledged push. A lagging worker also pushes votes without a vector, which arrive at once, so the job waited again in each term.
It also took a batch of 16 entries for one transfer, so a restarted worker with 3.5 s a vector lagged and never caught up. A download is now timed per entry.

I did not find one deadline that replaces the table of cases.

## The standard fault mix

It cost 1.27 times, and the median round rose from 0.61 to 0.77 s. I expected packet loss or rerouting, which cost 1.02 and 0.97 by themselves. The cause was the slow tenth:
a worker with time for 1.53 minibatches rounded that to 2. Rounding down gives 1.07.

The benchmark itself first flattered every single fault by up to 7%. Its target worker has a namespace of its own, which was 50 ms from its own site, so the job became faster without it.
