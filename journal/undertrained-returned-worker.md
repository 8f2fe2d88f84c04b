# A returned worker was undertrained, and reported at full weight

**Found by** three independent tests: of recorded client histories, of the protocol, and of long jobs.

## How it showed

Each job exited with 0, passed its audit and showed an applied weight of 0.99. All ran on real processes, once each after the fix.

| Job | Absence | Before | After |
|---|---|---|---|
| Defaults, 4 workers with private merchants | One starts 35 s late | Its merchant scores 0.40, the others 0.83 | 0.774 for all |
| The same with 1,000 rounds | Killed from 10% to 80% | 0.30 and 0.85 | 0.774 for all |
| 1,000 merchants a shard, 2,000 rounds | Paused from 30% to 68% | Its held-out loss is 10% higher | 0.1% |
| Adam at 0.005; default SGD | Paused from 10% to about 87% | True weights of 0.24 and 0.87 | 1.00 |
| 20,000 rounds | 2.4 s near the end | 0.87 of the others | 1.00 |

## Cause

The tally assumed that a model forgets a round within 1% of the job, and sized the repeated rounds by that. Key tables, small rates
and adaptive steps each have another speed. The weight tests used an `l2` at which every model forgets at once.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Run the schedule again from the start of the absence, with the present model | With curvature `c`, missed rates `A` and later ones `B`, the error is `(1 - exp(-cA)) exp(-cB)`: up to 25% at `B = A` |
| Keep the absent worker's last total in the sum | An adaptive optimizer follows a constant stale gradient at its full rate |
| Give the returned worker extra weight | Adam's step on a private key does not depend on that weight |
| Always wait | The others must keep training, and the worker may never return |
| Discard every step that lacks a worker | 900 workers are rarely all present |
| Discard only what later steps cannot outweigh | Chosen |

## Fix

However a model discounts old steps, its weighting is a mixture of suffixes of the job. So a worker has its weight if it missed at most 2% of the
learning rate in every suffix. Two sums a worker decide that, as for the length of a queue. The job counts on only half of the remaining
rate, which covers rates that decay faster than the schedule says. This is exact for SGD on any quadratic, and a first-order argument otherwise.

Before the first step that breaks the condition, the version retains its parent's model as a savepoint. When the worker returns, the job rolls
back to it, which assumes nothing about the model. An added or removed worker is wrong from the first step, so its savepoint is the initial model.

- One savepoint serves all workers. While another absent worker could need it, the rollback waits for the last round, where repeating final rounds is used if that is shorter.
- With early stopping, the first rollback waits for the end, because the number of later steps is unknown.
- A first version let rollbacks of up to one job's length cost no budget. A flapping worker then more than doubled the job's time. Now only a rollback
  above half of its worker's remaining budget draws on that allowance.
- The tally of release 0.4.0 has no rates. A savepoint of such a version showed no deficit, and a resumed job rolled back to it without end. It is never a savepoint now.
- An independent test of the fix restarted one worker at round 940 of 1,000 with Adagrad. The rollback discarded its sums, and every loss rose by 6%.
  [rollback-kept-optimizer-state.md](rollback-kept-optimizer-state.md) has the fix.

## Cost

- An absence above about 1% of the remaining rate costs its own length again. A later membership change, or a fault in a job with early stopping, can double the job's time.
- Attackers can add up to one job's time.
- During an absence, each worker holds one more model, and snapshots and checkpoints carry it. A `MeshOptimizer` keeps a copy of its initial model.
- A tally row has 32 more bytes. Stored versions keep their digests. The wire protocol is version 3.

**Tests:** `tests/protocol/test_rollback.py`, and `absence_run` in `tests/compatibility/test_tree_releases.py`.

## Each worker's own loss

We simulated 76 kills, pauses and stalls at random positions, with private keys and the default `l2`: all five optimizers and schedules, 3 to 20 workers,
30 to 20,000 rounds, with and without early stopping. Nobody was named. In 75, every worker's held-out loss was within 0.4% of the fault-free job's.
The other was an unconverged `adamw` job of 30 rounds that repeated 28. Its returned worker's loss was 1.5% lower, and the largest difference 2.1%.

`tests/protocol/test_absent_worker_loss.py` has nine such jobs, two of them with a removal. `tests/worker/test_late_start.py` starts one of six real processes in round 1,800
of a default job. With release 0.4.0, that worker's merchant scores 0.19, and the others 0.81.
