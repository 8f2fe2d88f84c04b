# A campaign of 2,414 seeds, and ablations of the overlay

Everything below is simulated.

## The campaign

The goal was seeds 720,000 to 721,399 and 5,000 new ones. 1,216 and 1,197 of them ran, and so did seed 8200159, in 5.7 core-hours on a busy machine.
A new seed costs 6.8 s below 20 workers and 55 s from there on, so after the first 800 seeds the smaller jobs went first. Only 292 jobs had 20 workers or more.

Each batch of 12 seeds took the newest commit. In order, they were `da4a91d4` (177 seeds), `31b68edc` (6), `5ad238ee` (16), `cc3a4812` (1), `583c295d` (223), `d6cbe507` (74), `651a6cde` (108), `82597702` (12),
`a554e865` (24), `e9a86e76` (261), `b5ffe0bc` (324), `54ea8a2a` (159), `931325e0` (826), and nine later ones up to `9b135239` (203). Most ran on Python 3.14.

| Option for more speed | Its own gain |
|---|---|
| Rarer garbage collections | None in two seeds |
| Python 3.14 with its JIT compiler | 14% in two seeds, with the same event counts. Used |
| No poll after an outdated timer or in the middle of a computation | At most 5%, by timing those polls. Not built |

The profile is still flat: no function has more than 3.2% by itself.

## Every failing run

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 9100024 | A forbidden dial | An aggregator chose the link for a check's answer by the child's latest state. If the child had left, that was a connection which did not exist | Fixed: the answer takes the link of the push |
| 9100875 | A job of 18 never made an entry | Four workers were each other's parents for a moment. One got its own vote back with the same parent, dropped that push, and had no duplicate to report. The leader waited for the push's sender | Fixed: a sum leaves out pushes that have an ancestor's vote |
| recovery 9100093, 9100958 | Equal weights, 60% from the optimum | The control job added its worker too late and named it, so its error was normalized to 0 | Check fixed: the control provisions the added workers |
| 9100605 | Repairs exceeded the longest absence | A worker without rows never reported that, so the protocol counted it as absent, and the check did not | Check changed: it counts that worker too |
| 720684 | An exception in the audit | The simulator read a corrupted log after its recovery, and before the commit that voids it | Simulator fixed |
| 9100211, 9101191 | An unnamed worker is 7% and 19% low | A repayment ended 54 and 41 steps before the job. A momentum of 0.9 damps an oscillation by only 0.95 in a step, which leaves 6% and 12% of it. That is by arithmetic | 9100211 passes since [a later change](absence-wait.md). **9101191 is open,** and is an expected failure |
| 9100112, 9100541, 9100639 | Weights 3% to 15% from the optimum | With overlap, the model oscillates at these rates. Two of the controls are 3.5% and 9% off too. All three pass without overlap | **Open.** 9100112 is an expected failure |
| 9100145 | The limit of 2,000,000 events | Its rounds take three liveness timeouts, so every tick gossips. It made 101 entries | Not run to its end |
| 9100366 | One of 34 workers had no final model after 15 s | It had 19 of a checkpoint's 41 stripes, and finished after the firewalls were lifted. I did not find out why the download was slow | **Open.** Not stored, because it takes 280 s |

The earlier failures: 8200159 passes with and without `--recovery`, but its forbidden dial did not recur even before the fix, so its cause is only probably that of 9100024.
With `--recovery`, 8300035 and 8200085 pass if the limit is 8,000,000 events. The limit was not changed.
Recovery seed 8100031 still failed by 2.2%, with overlap and a removal 17 steps before the end. It passes on `931325e0`, and I did not establish which change did that.

## A last run on one commit

Commit `5e1d12eb` then ran seeds 720,000 to 721,399 and 782 new ones, in the order of their numbers, on Python 3.11.

| Seed | Symptom | State |
|---|---|---|
| 720041 | A job of 20 rounds with a dead worker went back from position 13 to 5 until its repair rounds were used up, and named a worker that had returned. It had passed earlier | **Open,** and an expected failure. The job is too short for weight factors, but its need seems to assume them, so an extension does not reduce it |
| 9200265 | A weight is 5.8% off, against 2.5% without faults | **Open,** not diagnosed |
| 9200483 | It names a worker that could contribute | **Open,** not diagnosed |
| 9200368 | The limit of 2,000,000 events | Not run to its end |

## `named_without_cause`

Release 0.5.0 excused only a worker that could not contribute shortly before the end, or whose amendment followed the last step. Without today's further exemptions, 172 of 1,825 results would fail:
149 name an added worker, 25 have repairs at their bound, and 2 have churn. The manual promises no more in those cases, so the check stays as it is.

## Ablations

The tests of the protocol and the fuzzer reach 98% of the statements and branches in `consensus/` and `overlay/`. The rest is mostly error handling, or is used by other packages.
Ten mechanisms were then disabled together, and three of 1,122 tests failed.

| Mechanism | Decision |
|---|---|
| Round-trip times of probes, which shortened one timeout by up to half | Deleted. A parent that withholds an entry now costs a whole link timeout |
| The back-off of a worker whose term others had ended | Deleted |
| The requesters of a view change as the next term's candidates | Kept. Two tests pass again with it |
| More time for a leader that names slow workers | Kept. The third test passes again with it and the next row |
| The resignation of a leader that a required worker cannot reach | Kept. No test was shown to need it, but it prevents a permanent stall |
| Batches of 16 entries, and no masks on unused links | Kept. No test needs them, but [their gains](round-deadline.md) were [measured](fuzzing-the-log.md) |
| The probe for a peer's head, the retention of a checkpoint during a download, and the slow decay of the back-off | Kept. No test needs them, and their use on real links was not measured |

That removed 17 lines and one constant, so the goals for size are missed. Counting the upper-case names at module level whose value has a number, `protocol/` has 152 constants in 13,366 lines, and 0.5.0 has 162 in 11,903.
Further literals other than 0, 0.5, 1 and 2 number 62 and 47.

## Expected failures that stay

- **The only provisioned worker without its disk and its amendments.** It has the same files as at a first start on another machine, which must train. See [first-start.md](first-start.md).
- **Waived workers that train out of reach.** The remaining worker sees the same amendments as in the documented removal of a dead quorum. Waived workers could wait for a vote of another member, but only if they
  know of their waiver. That would pass the test, and not help workers that were down when it was signed, so it was not built.
- **The stall at each term if firewalls block most dials.** A worker learns of a blocked dial only by its timeout. Preferring any live link to an unanswered planned parent would discard the planned tree of healthy jobs too. It was not tried.
