# False models

Problem: an attacker serves a changed model, and every pull moves the victim toward it. The limit was
three times the spread of the declared models. The victims raise that spread, so the limit ran away:
+927% under `model_scale scale=10`, +180% with all attackers in one site, +24% and +16% on the MLP.

Figures are simulated unless stated, from one run each: 600 rounds on `tenfold`, and the worst honest
worker's held-out loss above the fault-free run without the defence. "Half outbound" is 20 workers, seed 1,
half of them outbound-only, with a dialable attacker. Most choices were made on that cell. Other parts of
the defence changed between the tables, so compare within a table only.

## The unit is the worker's own step

Honest neighbors are about 3.2 rounds of local steps apart (2.1 to 5.0 from the 10th to the 90th percentile,
for both models). The own step is fresh, follows the learning rate, and an attacker hardly affects it. A
pull is clipped to a radius of 4 steps, and refused far beyond it. That took `model_scale scale=10` to +0.1%.

Clipping was chosen over a weight that falls faster than 1/distance. An attacker that knows the limit gains
the same from both, and clipping lets a worker that paused catch up without waiting for a snapshot.

## A way back for honest workers

Steps alone cannot be the limit: at a point where the sites disagree and the gradients sum to zero, all
steps vanish. Something must raise the radius for a worker that is really far away. Half outbound, with
`model_drift` beyond the radius:

| The radius is 4 steps plus | Logistic, `flip` | MLP, `flip` | MLP, `model` | MLP, `flip` with a decoy |
|---|---|---|---|---|
| The distance along the pull that more than 5% of the members declared | +10.5% | +28% | +37% | |
| The distance along the pull of the median root worker (commit b674b87) | +0.1% | +0.8% | +0.2% | +4% to +17% |
| The same, with the distance at least that of the projection | | | | +197% to +391% |
| The median distance to the root workers beyond 12 steps | | +1.8% | | +1.2% |
| The same, with twice the radius between sites | | +1.0% | | +0.8% |

In the first row, the liars' declarations and one victim confirm any direction.

The second row looked final, and the wrong guess was that a direction can be checked. The projection is
public, so an attacker gives its offset any projection at almost no cost. With one that points toward the
median and the rest in the null space, it has a larger radius than the honest peers that pull the victims
back. The two decoy figures in that row ended with the attacker quarantined; in the third row it mostly was not.
So the direction is no longer used, and the distance counts only beyond what an attack within the radius causes.

Clipping also limits the honest pulls that undo an attack. If the attackers' pulls into a site outweigh the
few links that leave it, the sites separate. That is why those links have twice the radius.

The threshold trades against honest convergence. The weight error at the last round of three fuzz seeds:

| Threshold | Slope | Seed 19 | Seed 29 | Seed 69 |
|---|---|---|---|---|
| No limit on pulls (an earlier commit) | | 0.036 | 2e-6 | 1e-5 |
| 12 steps | 1 | 0.042 | 9e-5 | 2e-5 |
| 12 steps | 0.5 | 0.14 | 5e-4 | 5e-5 |
| 24 steps | 1 | 0.066 | 2e-3 | 2e-4 |
| 8 steps, as large as at the snapshot (chosen) | 1 | 0.043 | 1e-4 | 2e-4 |

The chosen row keeps a falling learning rate from turning an old distance into a larger radius.

The radius itself, measured with the median direction on the MLP under `flip`: 4 steps cost +0.76% and
honest pulls kept 98% of their weight; 2.5 steps, +0.21% and 76%; 1.5 steps, +0.23% and 44%.

## The consensus phase

No gradient undoes a displacement, so each peer has a total budget. A victim that was displaced in the null
space saw a small median distance, refused its honest neighbors, and finished 3e-3 away from the others. The
refusal threshold now uses the largest step of the last 80 rounds, the budget includes the peer's first
distance, and a worker that ignores a peer waits for the others' final model. Together they gave 2e-7 on that
run. They were not measured separately.

On a weight test that ends unconverged after 120 rounds, under five attacks:

| Budget | Weight error | Distance between final models | Sweeps |
|---|---|---|---|
| 16 times the largest accepted distance | 0.35 to 5.3 | Up to 0.1 | 455 to 1,000 |
| 8 times (step radius + median distance), plus the first distance (chosen) | 0.07 to 0.37 | Up to 6e-6 | 40 to 236 |
| The same with 4 | 0.06 to 0.32 | Up to 8e-7 | 36 to 215 |

The factor 8 leaves room for an honest link that carries a whole site's difference.

## Results

| Attack, half outbound | Logistic | MLP |
|---|---|---|
| None | +0.0% | +0.2% |
| `model_scale` 1.05, 10 | +0.0%, +0.0% | -0.1%, +0.1% |
| `model_offset scale=10`: `flip`, null space | +0.1%, +0.0% | +1.3%, +0.2% |
| `model_drift direction=model` 0.9, 7 | +0.0%, +0.1% | +1.0%, +2.3% |
| `model_drift direction=flip` 1.5, 7 | +0.2%, +0.3% | +0.9%, +1.6% |
| `model_drift direction=flip scale=7`: null space, decoy | +0.3%, +0.3% | +1.1%, +1.1% |
| `dissensus` 3, 10 | +0.0%, +0.0% | +0.1%, +0.2% |
| `non_finite` | +0.1% | +1.4% |
| `stale_model` | +0.0% | +0.3% |

| Seed 0 | Model | Loss |
|---|---|---|
| 20 workers, all dialable: `model_scale scale=10`, `dissensus scale=10`, `model_drift scale=7` | MLP | +0.0%, +0.0%, +0.1% |
| 20 workers, no attacker, with and without a long partition | Both | +0.0% |
| 100 workers, half outbound-only, no attacker | MLP | -0.1% |
| 100 workers, one site, `model_offset scale=10` | Logistic | +0.0% |
| 100 workers, one site, `dissensus scale=10` | MLP | +0.0% |
| 100 workers, one site, half outbound-only, `model_scale scale=10` | MLP | -0.1% |
| 100 workers, `model_drift scale=7` in the null space: one site; dialable with half outbound-only | MLP | +1.1%; +0.8% |

On 20 real processes with generated data and logistic regression, the ROC AUC was 0.8357 without faults, 0.8357
under `model_scale scale=10` and 0.8344 under `non_finite`. All three reached consensus and passed the audit.

## Open: attackers that are a large part of one site's dialable workers

With 100 workers, half of them outbound-only, and all five attackers dialable and in one site, the MLP loses
7.3% under `model_drift scale=7 direction=flip` and 9.5% in the null space. Logistic regression loses 0.2%.
Some workers drift tens of steps from the rest, and the final models differed by 1e-3, which is above the
tolerance. A topology of 40 workers, in which another site has only two dialable workers, shows the same.
The 100-worker figures for the chosen limit and for 24 steps predate the changes to the consensus phase.

| Tried, null space, MLP | 40 workers, seed 2 | 100 workers | Honest cost |
|---|---|---|---|
| The chosen limit | +14% | +9.5% | |
| A threshold of 24 steps | | +7% | Slower convergence, as above |
| Four times the radius between sites | +1.4% | | Not measured |
| Half the radius within a site | +1.0% | +8% | Not measured |
| A limit on each peer's moving average, in a private projection, from the own average step | +1.0% | +12% | Pulls keep 50% to 64% of their weight; seed 99 ends at 7e-3, not 9e-6 |
| The same limit from the other neighbors' averages | +1.6% | +10% | 87%; seed 99 ends at 6e-3 |

The wrong guess behind the last two rows was that honest differences are noise. They persist, so a limit on
persistence slows the pulls that undo an attack as much as the attack. The 100-worker loss barely responds to
the size of the limit, and its cause is not established. Next: regular pulls from random workers, as a
replacement uses, so that no topology gives the attackers more than their share.

Also open: an attacker that serves a model just outside the consensus tolerance uses its budget slowly, and can
hold the consensus phase for up to 1,000 sweeps.
