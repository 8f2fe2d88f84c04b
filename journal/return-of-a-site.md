# A returned site needed two minutes to catch up

**Found by** the run of 900 workers in [where-the-time-goes.md](where-the-time-goes.md): 118 s for the median of 150 workers, against a limit of 15 s.

**Cause.** The catch-up used the tree of the rounds, in which a parent has 12 to 24 children. Stripes make that cheap for the newest entry, but the checkpoint and each older entry went whole to each child, and a level began only when its parent had the whole file.
Each entry then takes a parent most of a round, so the backlog hardly falls. If the log moves past the checkpoint meanwhile, the site starts again.

A second mistake showed in the simulator. A worker took its own long download for a fault of its parent: after a link timeout it suspected that, and after a start timeout it requested a view change.
More than `f` such requests of omitted workers make all others request one too. That is a possible cause of the election with a stall of 11 s in that run, which I could not trace.

## Options

| Option | Result |
|---|---|
| Only pass on stripes, along the same tree | By arithmetic, it saves the levels but not the 12 copies, which are most of the time |
| Exchange stripes among all neighbors, as for a total | It needs a list of digests for the checkpoint, and several entries in flight. One entry at a time [had gained nothing](returning-sites.md#what-failed) |
| Pull from any neighbor that is ahead | All 18 neighbors of the head would choose it |
| **A binary tree for the catch-up, and stripes that go on at once** | Chosen. It needs no new message. Entries and checkpoints are certified, so a source needs no trust |

The tree follows the site's seeded order, with the highest ancestor in the site as its root. It does not use who is present, on which workers with different logs disagree.
A worker serves an incomplete checkpoint only to those that pull from it. Otherwise the downloads would attach to whoever answers first.

## What failed

The first version kept its state in the term. A source that served checkpoints but no entries then got a new chance in each term, and its subtree downloaded one checkpoint after another.
The backlog first came only from the certified header, which the source could withhold. It now includes the parent's head.

## Measurements

Seconds from the return until a step has the median worker and the last one. Each cell is one run.

| | Before | After |
|---|---|---|
| Simulated, 20 of 46 workers, a checkpoint of 380 MB and 12 entries of 15 MB: `python -m benchmarks.faults.site_return --site-workers 20` | 196; 211. That log is shorter than a real one, so the site started again | 13; 16 |
| The same for 150 of 338 workers, of which 7 are down | Not run | 15; 15. The slowest round took 3.0 s, and the median one 2.4 s |
| Real processes, 9 of 22 workers on four busy cores, each with 100 Mbit/s, a checkpoint of 14 MB and 30 entries of 1 MB | 87; 87. One worker sent 722 MB | 26; 30. At most 205 MB |

In a second real run, the entries had arrived after 18 s, at the rate of two copies. The site then needed 10 to 16 s more to be in a step, which [the next fix](missed-batches.md) addresses. With that, all were in a step after 22.5 s.
That is 3.9 times the transfer of one copy of the 72 MB, where the goal was twice: a worker that sends two copies cannot be faster than that goal, and the replay shared four cores with the job.

**Cost.** Half of a site's workers are now sources, and a slow one delays its subtree's checkpoint. One that damages stripes costs its subtree a second download, and honest workers below it are logged as having a damaged copy.
One that withholds entries costs 1.5 liveness timeouts, after which its subtree has the former speed.

**Tests.** `tests/protocol/test_catch_up_tree.py`.
