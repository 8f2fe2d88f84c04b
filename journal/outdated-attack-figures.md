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

The informed attacks on 100 and 900 simulated workers were not repeated. No attack has been measured on a user's loop or optimizer.
