# The protocol core: clock, delivery, generations and the end of a job

The starting design fixed the round and the integer ledger, and left open how a cluster without a
leader keeps a clock, notices an absence, audits itself and stops. All figures here are from the
simulator unless they say otherwise.

## The `baseline` tag

`6e16c3a` is the first commit on which `gradmesh train` runs the main job on real processes. On it,
`gradmesh demo` (8 workers, 1,200 rounds, message faults, a kill) took 9.0 s on a 32-core machine with a
load average near 40, and gave a held-out loss of 0.10431 against 0.10417 for central training (+0.14%),
with an exact audit. Its pulls are uncompressed, its control data is unsigned and it has no defence.

## The clock

Problem: the clock must follow the typical worker of the whole cluster, at a flat cost.

| Option | Why not |
|---|---|
| Median of the direct neighbors | Half of the neighbors are in the own site, so each site would follow itself and the sites would drift apart. Rejected on paper |
| Skip ahead when a third of the neighbors are ahead | The fastest site sets the clock. On paper |
| Only a majority advances the clock | An even split stops both sides. On paper |
| Median of a gossiped table, with a fixed sample of 32 rows above 128 workers | Chosen |

The table was needed anyway, for `status`, for absences and to name missing workers. A stale median is a
lower bound, so skipping to it cannot speed the clock up. With 30% jitter, every worker of 8 ran 1,975 to
1,998 of 2,000 rounds; one at 2% speed ran 37 and did not slow the rest (20.9 s against 20.2 s).

A minority can run ahead during a partition. If its round could only wait for the majority, its data
would be missing for the rest of the job. So a worker has a `position`, which may fall, and a published
`round`, which is its running maximum.

A link that fails in one direction would let one side count the other as live while no mass moves. A
request therefore carries gossip only if its sender recently got a reply on that link.

## Delivery

The window is one push for each link. With four rotating neighbors that blocks rarely, and the receiver
needs only its last receipt. There is no retransmission timer: the next small request on the link asks,
and the reply shows whether the payload was lost. That needs no estimate of how long 40 MB takes.

The push-sum weight is one more coordinate of the ledger vector, with a constant gradient of 1. Refunds,
retirement and the audit then cover it without code of their own. The cost showed later: it dominated the
projection that the defence uses, and the kernel now reports it separately.

## Generations are plain integers

The first idea was an identifier with the proposer in it, and a further reset after each merge. It is not
needed. Each side's balances sum to zero, so two sides that both started generation 5 are one valid
generation 5. Simultaneous proposals coalesce for the same reason. The evidence for a reset is local: only
a worker whose ledger has a link to the lost worker in the current generation proposes one, so a worker
that stays dead causes one reset and no more.

## Cross-site slots and the gateway division

13 of the first 800 fuzz seeds missed the 2% weight tolerance, and the four that were rerun without faults
converged about as slowly. For two sites the slow mode decays at about (pull rate x push rate) / step size,
so the cross-site rate counts twice. Worst weight error after 700 rounds on six slow random topologies,
without faults, step 0.1 decaying to 0:

| Cross-site slots of 4 | Divide the tracker above weight | Errors |
|---|---|---|
| 1 | 1 | 0.4, 0.003, 0.007, 0.05, 0.04, 0.01 |
| 1 | 2 | 0.3, 0.03, 0.005, 0.02, 0.09, 0.02 |
| 2 | 2 | 0.4, 0.03, 0.007, 0.007, 0.03, 0.003 |
| 2 | 1 | 0.2, 0.003, 0.001, 0.005, 0.01, 0.001 |

The second slot alone took a chain of six sites from 0.0059 to 0.000038. A wrong guess: that a threshold
of 2 would be safer because the weight is noisy. The first topology (one root worker behind a chain)
oscillates at every setting; it needs more rounds. routing.md continues from here.

## The end of a job

| Option | Result |
|---|---|
| Elect one worker's model and flood it | Exact agreement, but one liar chooses the result. Rejected on paper |
| Average until 8 pulls in a row are close | Models differed by 7.9e-4 (seed 150 of the first fuzzer). Fast local links answered all 8 pulls while the slow remote one was outstanding |
| Average until two sweeps over all neighbors are close, and two more confirm it | Chosen |

## One departure from the link rule

A worker should never need a model from a worker that dials it. That cannot hold if the only dialable
worker loses its disk: it can pull from nobody, and everybody pulls from it, so the trained model would be
lost. It now asks its dialers, over their connections. No firewall rule is broken, and a job without such a
fault never does it.

## What the fuzzer found first

- A false alarm: an audit term of a lost incarnation was counted as a zero term of its successor.
- A removed worker crashed when its last commit completed.
- After a new incarnation, a push could be logged to a peer whose incarnation the new ledger did not have.
- A worker with a new disk started a generation that none of its peers followed, because they had all lost
  their histories too (seed 369). Its data left the objective while the audit passed.
- Four of the first 2,000 seeds oscillated for good, also without faults and without the defence. Each had one
  root worker behind relays, and a constant step of 0.1; a step of 0.03 converged. That worker's steps are
  now divided by 3.

Two of the fuzzer's checks were relaxed after failures that were not faults of the system. An independent
review found both too lenient and tightened them (`fbf6f08`), and found five more bugs in the core.

## The failures of the first 10,000 seeds

Seeds 0 to 2,888 ran on ea77fcf (those with a lone root worker again on d0fdaf2), 455 more on d0fdaf2, and the
other 6,656 on 7305835, as did every earlier failure. Twenty fail:

| Failure | Seeds | Known so far |
|---|---|---|
| The model diverges, with no other violation | 4449, 4609, 6939, 9019 | All four are large topologies, where the defence is on. In the first two every disk is lost or corrupt at once, and both converge without faults. Suspect the defence's limits after a restart from the initial model; untested |
| A published round falls | 1988, 2564, 3615, 4829, 5128, 6692, 7345, 8436, 9072 | In the six examined, several disks are damaged at once. The checker does not exempt these cases, so do not assume that they are the documented limit |
| A weight is off by 3.5% to 42% | 1501, 2740, 5484, 5517, 5527, 9445 | 2740 and 5527 converge without faults. 5527 has no damaged disk |
| The final audit fails | 7646 | Not examined |

All twenty are fixed. The first row was a scale of zero in the defence (bounded-influence.md), the second and the
last are in damaged-disks.md, and the third in late-faults.md.

About 19,000 further runs on the commits between those fixes found seven more:

| Seed | Cause | Changed |
|---|---|---|
| 10269 | After the clock went back, workers withheld incomplete audit terms until they reached the snapshot's position again, and three honest ones were quarantined | The system |
| 11170, 12598 | Every original member's disk was damaged, and they ignored the added member that knew their rounds. Only the first was traced | The system |
| 7682 | All disks were old copies, and the newest one gave its own position no margin | The system |
| 11512, 5587 | The fuzzer judged a fall by what was known when a client first saw the round, not when the worker joined | The checker |
| 1057 | A backup held a write whose sync had failed, which the history did not expect | The checker |

An independent review found the three changes to checkers sound. Seeds 0 to 9,999 then all passed on 5f62f24, in
9 core-hours.
