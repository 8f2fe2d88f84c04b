# A returned worker never caught up on a link that carried its rounds

An independent test of large models killed one of 20 workers, whose link of 10 Mbit/s the rounds used to 60%. After 130 s and 156 MB it was still behind,
with a weight of 0, and it slowed the others fivefold. There were five causes.

| Cause | Fix |
|---|---|
| After its base, it downloaded every retained checkpoint, on the link that the entries needed | Only what the learner needs is urgent. The rest arrives after the catch-up, in small stripes with pauses |
| The log lasted two intervals of 64 rounds, however large a checkpoint was | It also keeps a checkpoint's size in entries. During a download on a link that carries the rounds, the log grows by less than that |
| A newer offer discarded the download in progress | That download continues |
| An offer that was queued behind the stripes started a second download | An offer names the head for which it is meant |
| Any absent worker asked for slow rounds, and a small job waited for the whole download | Neither happens while the worker gains on the job |

Not fetching the older checkpoints at all would have been simpler, but a job of weeks replaces its machines, and would lose the copies that `restore` needs.

**A whole site.** In a simulation, a site of 10 returned behind a link that the rounds used to 50%, and nine fetched their own copy across it. A worker now waits while its
parent in the site is behind. That left seven after a restart, because their planned parent had refused the first dial, and they had taken the leader. So those wait for
a neighbor with a lower index too. The site then caught up within 3 s instead of 9 after a restart, and within 6 s instead of 18 after a partition (one run each, sampled every 3 s).
Leaving a remote source when a parent in the site appears was rejected: heads change with each term, so a long download would never end.

On real processes, the first scenario now ends after about 30 s and 43 MB (one run).

**Wrong guesses.** I first measured the gain in intervals of 32 entries. Batches of 16, and a parent's head that is reported late behind them, made a worker
at 1.9 times the job's speed fail that test, in two simulated variants. A limit on the backlog that falls with each new entry, with two batches of slack, has no such noise.
A new parent's head is also outdated for seconds, which made the worker believe that it had caught up. For the same reason, the measurement starts only after the first entries that follow the base.

**Cost.** The log is longer by up to twice a checkpoint's size, and a worker keeps one more checkpoint, as its next base. A download from another site starts a link timeout later. A worker that has just returned
lacks early stopping's best version for longer, and does not compare with it meanwhile.

The tests are in `tests/protocol/test_catch_up.py`.
