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

A user's optimizer now has figures for `torch.optim.Adam` in a `TorchTrainer`, relative to the defended job without faults. No attack has been measured on a user's loop.
