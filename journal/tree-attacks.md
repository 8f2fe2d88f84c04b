# Attacks on the trees

The attacks in `simulation/attacks/` were written apart from the defence, against each rule as it landed. Every
figure is a lower bound on what an attacker can do. All are simulated unless stated. Seed 11 was used to find
attacks and to tune the defence; seeds 21 to 23 only for the last sections.

## How an attacker is built

| Option | Outcome |
|---|---|
| A lockstep model of the rule | The defence was tuned on one. It cannot show a stalled job, a failed audit or a skipped check, which were most of the failures below |
| A subclass of each role | Not tried: the roles were being rewritten every few minutes |
| **The real core, with its gradient source, its optimizer and its messages wrapped** | Chosen. A rewrite of co-signing changed 8 lines of it. The same class runs in the simulator and in real processes |

Four attacks need more than a wrapper: skipping the own smoothing, choosing a parent, changing a closed round, and
accepting a colluder's sum unchecked.

A job of 256 rounds has five terms, so most seeds give 5% of the workers no role, and an attack on a role would pass
without having run. The benchmark therefore searches for a seed that gives an attacker the role in a late term. Those
figures are conditional on that event.

An attacker that wants the limit need not know it: the clip scales a vector that is 100 times too long exactly to the
limit. `gradient_offset scale=0.9`, which estimates the limit, did the same harm (+9.1% both). **If the clip is ever made to
give a very long vector less than the limit, `gradient_bias scale=100` stops being an attack at the limit,** and the suite must
change to `gradient_offset`.

## What the attacks found

Weight test with 40 workers, unless a loss is given.

| Attack | Against | Result | Answer |
|---|---|---|---|
| A weight of 1,001 in the own entry | The first clip | 99% of the objective, with nobody named | Weights come from the manifest |
| A false checksum, signature or rounding error | The audit | It failed for everybody | Parents refuse the push |
| Omitted or invented children; a false version or `finished` mask; a slow co-signer | Routing | No end within 12 times the job's time | Workers judge parents by what they deliver |
| A drift of 1/32 of each block's largest step | Co-signers' tolerance | Signed; weights 144% off | 2^-14 for the built-in optimizers |
| An aggregator drops its children's vectors, and calls that rounding | Checksums | A site's weight 0, reported as 1.000 | Spot checks |
| A leader charges its waits to honest workers | The budgets | Five honest workers named | One worker is charged in a round |
| The Newton step of the attacker's own shard | A Euclidean clip | +171% on the long task | The whitened norm: +9% |
| IPM at 30 from a hotspot | An allowance that multiplies the radius | +24,000% | An allowance along the label direction: +19% |
| Fixed random signs, times the honest standard deviation | The whitened norm | +131% at 20 workers. A related direction: +607% at 100 | A bound on the push's product with the model: +16% and +21%, when the attacker cancels that product |
| A leader skips the spot checks of a colluding site head for one late term | Spot checks | +44% at 100 workers, 15 honest workers named | None; see below |

The random signs were the surprise. The loss rose linearly for 400 rounds, on every worker's rows, and all tensors grew.
Larger weights lengthen the honest gradients, so the radius grew with the damage. Gossip lost 39% to the same direction.

## Wrong guesses

- **That the held-out data is what makes an attacker strong.** The Newton step on the attacker's own shard cost +9.1% on the long
  task, and on the holdout +9.6%. One shard describes the curvature well enough, so a lower target for attackers without the
  holdout has little basis for the MLP.
- **That the best direction for the clip's norm is the worst attack.** It cost +5.9%, and the same direction with equal energy
  in every matrix +9.1%. Errors in successive layers multiply, which a first-order argument misses.
- **That an alternating sign would exploit the inversion of the smoothing,** which multiplies it by 19. It cost at most 1.4% on
  the long task and 4.7% on hotspots, where an attacker's absence costs about 4%.
- **That colluders could move a median by all choosing one parent.** Two among 40 changed no honest weight.
- **That forging from the first sum tests spot checks.** The first sum is always checked. The attacker now passes one check, and then forges.
- **That a short job shows the bound on time.** Late workers may always cost three start timeouts, 60 s by default, and these jobs
  last 15 s. The benchmark sets the start timeout to 2 s.

## Trees against gossip

Hotspot data with the attackers on the hotspots, 600 rounds, seed 11. Gossip ran its five worst published attacks at 1ec6de9; in brackets is its
worst of seeds 11 to 13. Each engine faces attacks written for it, so neither figure is a bound.

| Workers | Model | Trees at 7135434 | Gossip |
|---|---|---|---|
| 20 | MLP | +19% | +21% (+25%); +39% under the random signs |
| 20 | Logistic | +18%, before the bound on growth | +11% (+15%) |
| 100 | MLP | +23% | +48% (+79%) |
| 100 | Logistic | +6%, two attacks | +104% |

## The final matrix

Loss above the fault-free job without the defence, logistic / MLP. The worst attacks were selected at 20 workers with seed 11,
mostly on the MLP. The clip's constants and the inversion changed after these commits, and nothing was rerun.

| Data | Attack | 20 workers, seeds 21 to 23, 0ed0f0c | 100, seed 21, 0ed0f0c | 900, seed 21, MLP |
|---|---|---|---|---|
| Long task | None | 0.0 / 0.2% | 0.0 / 0.4% | 0.4% |
| | Times 10 | 0.1 / 0.5% | 0.1 / 0.6% | 0.4% |
| | 50 rounds stale | 0.1 / 0.5% | 0.0 / 0.9% | |
| | Flipped labels | 2.7 / 3.3% | | |
| | Worst without the holdout (target 5%) | **6.0 / 8.9%** | **7.0 / 11.8%** | **12.9%** |
| | Worst with it (15%) | 8.9 / 9.4% | 10.9 / 12.0% | 11.3% |
| Hotspots | None | 0.0 / 0.2% | 0.0 / 0.0% | |
| | Honest, with all labels 0 | 6.6 / 7.9% | MLP 3.8% | |
| | Times 10 (2%) | 0.8 / 1.8% | 0.2 / 0.4% | 0.2% |
| | 50 rounds stale (2%) | 0.0 / **2.4%** | 0.0 / 1.7% | |
| | Flipped labels | 3.9 / 8.7% | | |
| | Worst without the holdout (10%) | **17 / 26%** | **10.3 / 23%** | **21%** |
| | Worst with it | 32 / 27% | 25 / 31% | |
| Private keys | None (0.5%) | 0.1 / 0.3% | MLP 0.0% | |
| Tenfold rates | None | 0.0 / 0.2% | | |
| Tiny shards | None | 0.0 / **0.7%** | MLP 0.0% | |

Empty cells were not run, nor was logistic regression at 900. The runs at 900 are from ebb3517 (long task, 19 GB each) and
4c0365f (hotspots, 200 rounds). At 100, the MLP's worst cells on the long task cover three seeds, one for each of random, one site and
dialable; its 23% covers three seeds.

- Without an attack, the predicted rate was within 1.4%. On hotspot data at 20 workers, three of six such runs clipped and named
  an honest worker, at 0.961 or more.
- Attacks moved the predicted rate by up to 61%, and tenfold gradients by up to 33%.
- A clipped sum lowers its honest workers, who are named: 12 at down to 0.65 with the attackers in one site, 10 at down to 0.86
  under stale gradients on hotspots, and 42 of 900 at down to 0.89.
- Forged sums at 100 workers cost 10.6%, and **19%** with a colluding leader.
- In the weight test, a forged sum along `used` left the honest workers' coordinates up to 128% from their mean, with nobody named. The clip bounds
  a vector's norm, and not its effect on one worker's private parameter.
- Time, at be8de12 with 40 workers: at most **2.3** times, from a delay of 80 ms in each vector operation. Only the delays, the collusions and
  six forged sums were rerun there. The other attacks on roles last ran in full at a5d19e9, with seed 11, before spot checks and the
  present clip: none stopped the job, split the model or failed the audit.
- Real processes at be8de12, 26 workers with one attacker, five attacks at once, the standard mix and a lost disk, on busy cores only:
  **6 of 10 runs passed.** All had one model, no failed audit, and a loss within 2%. One, with forged sums, named three honest
  workers. Three took 2.2 to 2.8 times
  as long. Their attacker stayed connected without a valid push, which probably spends the budget's minimum of 60 s.
  Such an attacker also disables its other attacks, so these runs say little about the loss.
