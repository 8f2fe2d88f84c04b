# Where the system breaks

Real, unchanged workers with TLS, the log and the defence. Unless a section says otherwise, 21 of them ran in three sites on three busy cores, so a round without a fault took 0.1 to 0.5 s with the small MLP, and 1 to 2 s with the large one of 2 or 4 million parameters.
Each site had a network namespace behind a relay that delays, drops and throttles IP packets. Each state directory was a tmpfs of its own, with a preloaded library that delays writes and syncs.
To get vectors of megabytes from so small a model, most large jobs had `share_bits` of 32 or 64. Each figure is one run.

No published round fell in any run, no audit failed, and the workers of every job that finished had equal models.

| Find | State |
|---|---|
| [The history's syncs blocked the event loop](history-blocked-the-loop.md) | Fixed |
| [A restarted worker kept the memory of its catch-up](idle-blocks.md) | Fixed |
| [One narrow site got every copy](narrow-site.md) | Fixed |
| A site that has been left out never returns if an entry takes longer on its link than the others' round | [Fixed later](narrow-site.md#a-site-that-has-been-left-out) |
| With slow state disks or narrow links, `status` blamed only processors and shards | Its sentence now lists those causes too. It cannot tell them apart |

## An hour of a continuous 40M job

`examples/fraud_model.py` ran on four workers in two sites, on two cores, for 65 minutes and 7,000 rounds. More did not fit on the disk, so the defence was off, and equal checkpoint files were hard-linked.
Each shard gained a file every 12 s and lost its oldest. There were 10 kills, 6 lost disks, 9 partitions and 2 pauses, of up to a minute, which spared two of the workers. The table describes those two, after the first 10 minutes.

| Measure | First third | Second | Last |
|---|---|---|---|
| Memory in MiB: median and peak | 1,142 and 1,470 | 1,170 and 1,476 | 1,184 and 1,554 |
| State directory in GB: median and peak | 4.3 and 5.0 | 4.5 and 5.3 | 4.8 and 5.4 |
| Most descriptors and threads | 35 and 18 | 32 and 18 | 33 and 17 |
| Seconds for a round, and of CPU | 0.56 and 0.21 | 0.64 and 0.22 | 0.53 and 0.21 |

The memory was level in the last 15 minutes. The state directory had 10 to 12 checkpoints and 0.8 to 1.4 GB of log. `validation.bin` grew from 320 to 570 KB, and stopped at its limit of removed rows.
No worker exited by itself. `status` succeeded 72 times, in 2.0 s at the median and 4.8 s at most. The 11 exports took 38 to 65 s, and their held-out loss fell from 0.0892 to 0.0879.

## Uneven shards and frequent keys

The reference is L-BFGS on one-hot features, with the weights that the job asks for. Each shard has a label rate of its own, which no feature shows, so a wrong weight changes the loss.
Jobs had 250 rounds. Cells are the held-out loss relative to the reference, which is logistic also for the MLP. Nobody was clipped or named, so I found no limit here.

| Data | `weighting` | Model | Loss | Worst shard |
|---|---|---|---|---|
| One shard has 100 times the rows | `rows` | Logistic | +0.09% | +0.5% |
| The same | `workers` | Logistic | +0.01% | 0.0% |
| The same, and its worker is down for a fifth of the job | `rows` | Logistic | +0.06% | +0.9% |
| The same without that fault, 1% positives | `rows` | MLP | -1.0% | +2.2% |
| The same, with label rates that differ over a hundredfold | `rows` | Logistic | -0.04% | +0.5% |
| Three have 1,000 times the rows | `rows` | Logistic | +0.06% | +0.3% |
| Sizes spread over a factor of 100 | `rows` | Logistic | +0.02% | +0.3% |
| From 30 to 300,000 rows, 0.6% positives | `rows` | Logistic | +0.01% | +0.8% |
| Two have 200 rows, a hundredth | `workers` | Logistic | +0.01% | +0.1% |
| Two have 300 rows, 0.6% positives | `workers` | MLP | -1.5% | -0.3% |
| Three of 100,000 keys are in 90% of the rows | `workers` | Logistic | 0.00% | +0.2% |
| Each shard has three such keys of its own | `workers` | Logistic | +0.01% | +0.1% |
| The same in 95% of the rows, 0.9% positives | `workers` | MLP | -0.9% | -0.1% |

## Slow and full disks

Seconds for a round. The small model syncs about once in a round, and the leader twice. The large one wrote 1.1 MB in a round.

| Disk | One worker | Two, a tenth | All |
|---|---|---|---|
| Small model, 0.05 s for a sync | 0.14 | 0.29 | 0.6 |
| 0.5 s | 0.25 | 0.8 | 2 |
| 2 s | 0.27, without it | 1.3, mostly without them, and an election | 6, and an election |
| 6 s | 0.41, without it | 0.3, without them | 22, and a pause of 37 s |
| Large model, 1 to 1.5 MB/s | 1.3 | | 3.3 |
| 0.2 to 0.5 MB/s | 1.4, without it | 5, and a pause of 20 s | 11 |

`status` named one or two such workers as slow or lagging, and as underweighted once the steps lacked them. If all disks are slow, a round takes two to four times one worker's writes.

A worker with a full disk exited with 1 and named the file, also when it was started again. That held for the leader and for all workers, with both models. With space, each rejoined. Meanwhile `status` said that the job lacked a quorum.

## Lost packets

Loss applies in each direction, with an MTU of 1,500. Cells are seconds for a round.

| Model, round trip | No loss | 2% | 5% | 10% | 20% |
|---|---|---|---|---|---|
| Small, 50 ms | 0.48 | 0.47 | 0.47 | 0.62 | |
| Small, 200 ms | 0.69 | 1.1 | 1.6 | 1.9 | 3.3 |
| Large, 50 ms | 1.7 | 1.6 | 1.8 | 1.6 | |
| Large, 200 ms | | | | 5.4 | |

At 50 ms the processors set the pace. The limit is 10% at 200 ms: elections begin, with pauses of 5 s for the small model and 19 s for the large one, and single workers miss steps and are named.

## A narrow site

[narrow-site.md](narrow-site.md) has the round times. A site that returned after 15 s, on a link that needed about 2.3 s for an entry of a job with rounds of 1.5 s, was still lagging and named 100 s later. The others kept their pace.
On 2 Mbit/s with a queue of only 25 KB, a job had 10 rounds in 90 s and about 10 elections. That was before the fixes, and I did not repeat it.

## A long absence, `export` and `restore`

| Case, with the large model | Result |
|---|---|
| A site is cut off for 310 rounds, beyond the kept log, and returns on 100 Mbit/s | It had caught up after 21 s. The job made 7 rounds meanwhile, instead of about 20 |
| Three exports at once during that absence | Each took 12 to 15 s and named the site. The rounds kept their pace |
| `restore` during two exports, while a site is cut off | It took 16 s. The next export had the restored round |
| `restore` again, just after that site's return and a kill of the leader | The same. `checkpoints` marked the later ones as discarded |
