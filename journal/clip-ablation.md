# What each part of the clip gains

The clip has many parts, and each was tuned against the rule of its time. I removed one at a time, after the [new hotspot allowance](hotspot-allowance.md).

Figures are from lockstep runs of the real learners, attacks, sums and clip on 20 workers, one run each, on seed 21 unless stated. An attack's figure is the rise of the honest workers' mean loss, in % of `C`.
I ran only the cells in which a part can matter.

## Deleted

| Part | With | Without |
|---|---|---|
| The orthogonal allowance only beside a parallel part | An honest hotspot kept 0.37 | 0.65, together with the lower allowance that replaces it |
| A second median, over the inputs of a similar size | 5.6 and 14.3, with site sums | The same figures. The medians that sums report have replaced it |

## Kept

| Part | Cell | With | Without |
|---|---|---|---|
| The four strongest directions | Long task, MLP, Newton, seeds 21 and 23 | 6.2, 7.9 | 8.3, 10.9 |
| | Hotspots with `--fast`, MLP, decoy | 14 | 21 |
| The limit on growth, against one five times as wide | Hotspots, MLP, a bias that does not cancel its growth | 0.9 | 18 |
| The limit on shrinking | `separable`, flipped labels, both models | 0.5, 0.2 | 5.3, 4.5 |
| The medians leave out what a label rate explains | Logistic, Newton, on `hotspots` and `tenfold` | 8.9, 3.4 | 10.3, 4.6 |
| The floor for every shard | Lowest honest weight on `hotspots`, MLP, seed 25 | 1.000 | 0.928 |
| Its parallel part alone | The same | 1.000 | 0.941 |
| Another shard's rows count 4 times | `own_keys`, the victim's loss | 8 | 43 |
| The limit admits one positive row | Lowest honest weight on `rare` | 0.992 | 0.986 |

## Kept without a new gain

| Part | Result | Why it stays |
|---|---|---|
| An average counts as at least as long as its unfolded pushes imply | 7.8 and 8.1 with it, 7.6 and 7.2 without | The attack limits itself to what this rule admits. Without it, nothing bounds a bias that cancels in the fold |
| `residual_deviation` | No honest weight changed in six jobs | None of them has an ordinary shard in a site of hotspots, which [kept 0.40](clipping.md) without it |
| Signed lengths bound a sum of most workers | One unit test fails without it | That sum could otherwise set its own radius until it is checked |
| The factor on all radii | It adds at most 0.5 to [a scaled gradient's cost](hotspot-allowance.md#a-hotspot-widened-its-own-allowance) | [Oscillating jobs](oscillation-clipped-honest-sites.md) name whole sites without it. It was up to 2.2 in this entry's simulations |
| The sampling error of a calibration | Not repeated, because lockstep has no late workers | It [lowers an attacker's weight](late-workers-lengthened-the-clip.md) by 2%, which is the smallest gain of any part |

I had expected the directions or the growth limit to have become redundant, since each needs the most code. Both still gain more than the noise.
