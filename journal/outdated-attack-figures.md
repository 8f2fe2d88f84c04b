# Figures that predated the defence

A review of the journal found that the stated bound was measured before the last changes to the clip, and never for a user's loop.

The table for 20 workers in `docs/guarantees.md` now comes from 5f0145c. So do these runs on real processes, with the data of
`gradmesh generate`, default settings, 200 rounds and one run each. The last 5% of the workers attack, and a cell is the rise of the held-out loss.

| Layout | Gradients times 10 | 50 rounds stale | Flipped labels times 100 | Informed bias |
|---|---|---|---|---|
| One site of 20 | 0.7% | 0.0% | 2.0% | 1.8% |
| 28 that dial a site of 2 | 0.3% | 0.0% | 0.9% | 0.7% |
| A chain of 3, 22 and 5 | 0.3% | 0.0% | 0.8% | 0.6% |
| 29 and 1 behind a neutral zone | 0.3% | 0.0% | 0.8% | 0.7% |
| 48, 47 and 5 behind a neutral zone | Not run | Not run | 1.0% | Not run |

No run named an honest worker, and each named its attackers, except the stale ones.

The table for 100 and 900 simulated workers comes from a96a3f3. One run of 900 takes 18 minutes of CPU, so several of its cells are empty. The informed
bias cost 28% there, where the one attack that ran on 0.4.0 cost 21%. Not repeated are logistic regression at 100 workers (11% and 25% on 0.4.0), and the long task at 900 (13%).

A user's optimizer now has figures for `torch.optim.Adam` in a `TorchTrainer`, relative to the defended job without faults. A user's loop cannot run a fault file, so the
simulator stands in for it, with that optimizer and without statistics.

`benchmarks/attacks/layouts.py` has since replaced the runs on real processes. Its flipped labels and fault-free jobs ran on the final clip. Its other cells, the loop's figures and
the new runs of 900 workers ran with [a rule that was then undone](workers-far-beyond-the-limit.md). That rule acted only beyond 10 times the limit, and the informed attackers aimed below that.
Nine of those cells' jobs were repeated on the final clip, and agreed within one point. So was the first seed of the table for 20 workers, whose cells are the worst of all
these runs. One attack with the holdout cost 41% there, and only 33% when it aimed. The aimed bias cost 26% at 900 workers, so that cell keeps the earlier 28%.
