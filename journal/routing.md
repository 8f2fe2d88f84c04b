# Routing

All figures here are from the simulator, one seed each, unless a line says otherwise. "Stragglers"
means a tenth of the workers at a third of the speed. [effective-node-count.md](effective-node-count.md)
explains how `n_eff` is measured, and why the core's mixing weight is 0.25.

## Problem

The first router (commit `64fe089`) gave each worker four slots. Two followed a permutation of the own
site, and two dialed the worker of the same rank in a remote site. That is a permutation only if the
sites are equal. Three things were wrong with it:

- **Overload.** With 896 workers dialing a site of 4, each of the 4 answered 112 pulls a round.
  Unequal sites had the same problem in a milder form.
- **Unequal weights in short windows.** With 92 workers behind 4 gateways, the traced weights over 190
  rounds ran from -0.9 to 6.8, and `n_eff` was 0.10 n. Two sites of 47 joined by a site of 2 gave
  weights from 0.10 to 1.38.
- **Cost.** Half of all pulls and pushes crossed sites. Every reroute met a new peer, so at 1,000
  workers it cost a handshake (10 ms of CPU for every 15 rounds), and the link accounts in each
  checkpoint grew toward one for each worker.

Cutting cross-site links is not free. Between two sites with pull rate `p`, push rate `c` and step
size `a`, the slow mode solves `(r + p)(r + c) + a r = 0`, so it decays at about `p c / (a + p + c)`:
with the product of the rates.

## What was built

Only workers that are pulled from, directly or not, by everyone have influence on the consensus. They
are the **core**, and only their pulls need balance.

1. **In the core, every slot is an exact permutation**, for unequal sites too. Each link between sites
   lies on a shortest cycle of sites. Equally many workers of each site on a cycle take over the next
   site's links, and the others dial their local successor.
2. **A worker whose peer is down dials that peer's peer.** The slot stays a permutation of the live
   workers, also when a whole site is cut off.
3. **Outside the core, workers form tiers** with a fan-in of 3. A site's first tier is a quarter of
   it, and only that tier leaves the site. The pushes of a site merge on their way, so few links carry
   all of its mass at the full rate, which escapes the product rule.
4. **Permutations repeat after four epochs** above 17 workers, so a worker has at most 16 peers.

Planned figures for 900 workers, from `analyze_schedule`. Rounds are those of the weight test at a step
size of 0.05, without delay.

| Sites | Cross-site links | Busiest worker, pulls a round | Rounds to 2% |
|---|---|---|---|
| 6 x 150, all dial all | 25% | 1 | 181 |
| 720 and 5 x 36, all dial all | 8% | 1 | 309 |
| One-way ring | 50% | 1 | 114 |
| Star | 21% | 3 | 103 |
| Chain | 21% | 4 | 207 |
| Chain, half outbound-only | 11% | 5 | 261 |
| 896 dial 4 | 1% | 4 | 379 |
| 449, 2, 449 in a two-way chain | 1% | 3 | 573 |

Building the plan takes 1 to 2 ms at 900 workers, and a reroute 0.07 to 0.26 ms.

## What each change gained

The worst weight error after 2,000 rounds at a step size of 0.05, with three rounds of delay between
six sites of 3 workers (8 in parentheses). The limit is 0.02.

| Step | Chain | Two-way chain | Two-way star | Ring | Star |
|---|---|---|---|---|---|
| First router, mixing weight 0.5 | 5.2e-3 | 8.0e-5 | | 1.5e-9 | 2.9e-10 |
| Permutations; tiers use two slots of four | 1.3e-2 | 1.2e-2 | | 9.7e-10 | 1.9e-9 |
| Mixing weight 0.25 | **2.3e-2** | **7.2e-2** | | 1.1e-10 | 1.2e-6 |
| Tiers use every slot; a long two-way core is cut | 2.1e-3 (5.9e-4) | 6.7e-6 | 1.1e-10 (**4.1e-2**) | 1.1e-10 | 2.6e-10 |
| A narrow core becomes one site; tiers scale their steps and mix at 0.5 | 1.6e-4 (7.1e-5) | 8.9e-10 | 1.1e-10 (6.0e-10) | | |

The last step has three parts. Planned rounds to 2% at 900 workers separate them:

| | Chain | 449, 2, 449 | 896 dial 4 |
|---|---|---|---|
| Fan-in 2 | 422 | diverges | 4,085 |
| Steps divided by the number of relayed workers | 390 | 388 | diverges |
| Fan-in 3, and a mixing weight of 0.5 in the tiers | 200 | 1,322 | 601 |

The final table above is lower for the last two, because the calculator then used the workers' averaged
step scale in place of the momentary one.

## Wrong guesses

- **"Balanced is always best."** A balanced flow through a hub or a small site is limited to that
  site's size, and along a two-way chain it is a diffusion. Both failed the weight test. In those
  cases the core shrinks, although the dial rules would allow a permutation of all workers.
- **"A tree costs nothing."** A worker near the top carries the tracker changes of its whole subtree,
  applies them to its own model, and the subtree pulls that model. That loop diverged. Its push-sum
  weight does not show the load, because weight drains to the core, so the plan supplies the number.
  With that fixed, the delay of seven tiers made the core oscillate, so the tiers became wider and
  faster.
- **"One cross-site slot is enough wherever all sites dial all."** With sites of 4 and 2, a restarted
  worker then had too few distinct neighbors to confirm a model, waited out the liveness timeout, and
  caused a reset. The single slot now needs sites with at least as many workers as slots.

## Not solved

- Outbound-only workers cannot relay. If 900 of them can dial only 5 workers, each of those serves 180.
  The plan gives each dialer one fixed link, and flow control slows the job to the gateways' speed.
- The plan follows the membership, not liveness. If the whole core dies, the other workers fall back
  to any peer that they may dial, without balance.
- A core of sites smaller than their number of links uses the first router's rule. A two-way star of
  six sites of 3 has a planned `n_eff` of about half its workers.
