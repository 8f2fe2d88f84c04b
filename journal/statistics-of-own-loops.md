# Shard statistics for a program's own loop

## Problem

A job with `model.kind = "external"` had no label rates, so the clip took a fraud hotspot for an attacker. It had no calibration either, so nothing limited the model's growth.

## Options

| Option | Result |
|---|---|
| Each program reports its label rate at its start | An attacker would choose its own radius. Not built |
| Turn a signed label rate into a fixed allowance | A deviation's length relative to a typical gradient depends on the model, and only the zero-label gradient gives it. Not built |
| Run the loop's body again, with a flag that tells it to zero its labels | Changes the loop's metrics and counters. Not built |
| The usual `[data]` table, and a function that `step` gets | Chosen |

The core asks for the zero-label gradient before the round's own, and the first request comes in the constructor. So the learner runs the body first, keeps its result,
and calls the function while the batch is still in scope. The core ignores errors of that request, so the learner raises one again at the next.
The statistics describe gradmesh's encoding and not the program's, so they set each worker's scale, but no row frequencies.

## Measurements

The job of `tests/pytorch/test_loop_statistics.py`: 20 workers on threads with TLS, logistic regression, default settings, one run each.
Worker 3 has about 14 times the others' label rate, and the attacker sends ten times the gradient of flipped labels.

| Statistics | Attacker | Clipped, with the remaining weight | Loss over central training | Predicted over true rate |
|---|---|---|---|---|
| No | No | Hotspot 0.045 | 1.035 | 0.62 |
| No | Yes | Hotspot 0.045, attacker 0.001, another honest worker 0.97 | 1.032 | 0.62 |
| Yes | No | None | 1.000 | 1.01 |
| Yes | Yes | Attacker 0.006 | 1.001 | 1.06 |

The informed attacks of `benchmarks.attacks` were not run against a loop.
