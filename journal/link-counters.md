# Link counters

## Problem

The tracker is an integrator, so one lost push stays in it for ever. To see how much that matters,
`benchmarks/lost_pushes.py` runs the real core with a `Delivery` subclass that sends each push once
and applies whatever arrives. Simulated: 900 workers, quadratic losses, exact gradients, 300 rounds
of one second, 0.3% of messages lost, one seed.

| Pushes | Lost a second | Relative distance from the optimum |
|---|---|---|
| Plain, no losses | 0 | 2.1e-5, still falling |
| Plain | 2.8 | 3.9e-2, flat from round 150 |
| Rebased counters | 2.7 | 2.3e-5, still falling |

With exact gradients the shares tend to zero, so the damage comes from the early rounds and the
error is a constant offset. Noisy gradients should add a random walk; that was not measured.

## Options

**Textbook cumulative counters.** The sender keeps the running sum of all shares on each link and
sends that sum. The receiver keeps the last sum that it saw and applies the difference. The next
message repairs any loss, with no acknowledgement.

**Rebased counters (chosen).** Each end keeps a sequence number and a checksum. The sender also
keeps the one share that has no receipt, and sends it again if a small query shows that it was lost.

`benchmarks/link_counters.py` has the textbook version and drives the product's `Delivery` and
`Ledger` beside it: lockstep in one process, the real routing schedule, 600 rounds, 50,000
parameters, 8-bit shares. Both logs are compacted at 8 times the size of their state. Writes are
counted, not performed, and pulls are left out. After the last round every link is flushed, and the
balances of both designs sum to exactly zero.

Sizes are bytes for each parameter. State is the peak of one worker, including its 8-byte balance.
Sent, written and CPU are for one worker's round. The designs ran alternately, three times each, on
a machine with a load average above 100 on 32 cores.

| Workers, loss | Design | State | Sent | Written | CPU, us |
|---|---|---|---|---|---|
| 8, 2% | Rebased | 11.1 | 0.91 | 1.94 | 91, 81, 68 |
| 8, 2% | Textbook | 120.3 | 8.02 | 9.77 | 302, 349, 225 |
| 32, 2% | Rebased | 11.1 | 1.00 | 2.15 | 127, 94, 138 |
| 32, 2% | Textbook | 424.9 | 8.02 | 9.74 | 317, 287, 381 |
| 32, 20% | Rebased | 13.2 | 1.18 | 2.02 | 114, 115, 85 |
| 32, 20% | Textbook | 424.9 | 8.02 | 7.90 | 354, 261, 272 |

The harness skips a rebased push while its link awaits a receipt, where the core would use another
neighbor. The rebased rows therefore move fewer shares, which is why "sent" can be below the 1.02
bytes of one share, and they understate the cost of a share, most at 20% loss.

## Why rebased

- **Memory.** A textbook counter can never be dropped, and rerouting reaches every peer in the end.
  The limit is 16 bytes for each parameter and peer: a projected 575 GB at 900 workers and 40
  million parameters. The rebased state did not grow from 8 to 32 workers.
- **Bytes.** A sum of 8-bit shares with different exponents is not an 8-bit share, so an exact
  counter travels as int64. Most of the 8x in bytes sent and the 4.5x in bytes written comes from
  that, not from the handling of losses. With 64-bit shares both designs would send about the same.
- **Rerouting.** "The next message repairs the loss" fails for the last message before a link is
  retired: the mass waits until the schedule returns to that peer. The textbook version needs the
  final flush to reach a zero sum, and a real one would need acknowledgements to know when to stop.

The price is a receipt for each push, a link that is blocked until the receipt arrives, and the
relayed query for a push whose link is gone.

## Wrong guess

The first drift run used a learning rate of 0.05 for 250 rounds, on the estimate that the error
falls by 5% a round. At 60 workers the loss-free run had reached only 1.8e-2, which hid most of the
drift (4.2e-2). The measured rate is about a third of the learning rate; the benchmark uses 0.15.
