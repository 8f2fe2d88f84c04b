# Seeing a job without a central service

All times are from a 32-core AMD EPYC machine that other work kept at a load of 30 to 65, so equal
commands varied by up to 50%. The page for 1,000 workers was built from synthetic histories and traces.

## Who keeps the history

A report needs the loss of every site over weeks, from any one worker.

| Option | Result |
|---|---|
| The report reads every worker's own log | Not built. A kit cannot dial an outbound-only worker, so a whole site could be missing |
| Each worker stores each member's series | Not built. 1,000 members x 256 samples x 8 bytes is 2 MB a worker for one quantity |
| Each worker stores the sites' medians from its gossip table | Chosen. 179 kB for 1,000 workers in six sites after 1.8 million rounds, most of it the latest status. No new message |

A ring buffer would forget the start of the job, and dropping every second sample could drop the only
one with an audit alarm. So intervals double, and a merge keeps the mean loss and the worst verdict.

An observation reads every member: 0.23 ms for 12 members, 0.29 ms for 102 and 1.41 ms for 1,002. It
happens every 8, 8 and 64 rounds, which is 29, 36 and 22 microseconds a round.

Wrong guesses:
- Observations were first 10 rounds apart, in intervals of 8. In a run with a partition, one interval
  then held only the cut-off site's sample: the page showed 6 of 8 workers unreachable and a clock that
  ran backward. Both lengths are now powers of two, and an interval is never the shorter one.
- The history was first written after the listener had closed. One report made as a job ended found
  no history at all, most likely for that reason. It is now written before.

## Stragglers and disagreement

A slow worker skips rounds to stay on the cluster clock, so its round says nothing: in `status` a
worker at a third of the speed was within 15 rounds of the others. But a heartbeat's version already
holds the commit index, and a worker commits once for each round that it computes. The ratio gave 31%
for a real worker slowed to 33%, and 94% to 97% for those without a fault. Waiting workers commit
without a round, so the ratio is capped at 1 and can overstate.

Model projections in the heartbeats would have given the spread of all models, for more bytes in every
message, and would have counted a round's progress as disagreement. Instead a worker measures the exact
distance to one pulled model for each observation. It does not see a site that it cannot pull from.

## Metrics

One series for each member on each worker would be a million series at 1,000 workers. Workers export
counts by site, and `status` has the names. The rules take the median over the scraped workers, because
to a cut-off worker everyone else is unreachable. `promtool test rules` holds each rule silent on a
healthy job and firing on its fault. A scrape reads the core on the event loop, so a blocked loop shows
as a failed scrape and not as old values.

## The page

Jinja2 with automatic escaping writes the SVG, so there is no script, and a site's name cannot become
markup. A graph with one node for each site says nothing for a job with one site; all workers on a
circle stayed readable from 8 to 1,000 (571 kB). Looking at it in Chromium, light and dark, wide and
narrow, found four faults that no test had: the partition glitch above, a green "passed" above a
timeline with an alarm, a list of violations that filled the screen, and broken lines in the site table.

## Evaluation and ONNX

Calibration has its own 14 bins with exact sums. Deciles alone would put most rows of a fraud model in
the first. A histogram file carries the model's checksum, because histograms of two models merge into
plausible nonsense.

The ONNX graph takes encoded rows. Scaling could be in the graph, but the canonical text of a key and
its XXH3 hash cannot, and half of an encoding would invite the other half to be done wrongly. I expected
a float64 `Sigmoid` to keep tiny scores. ONNX Runtime's has an absolute error of about 1e-16, and gave 0
for 1.6e-19; the documented tolerance says so.

## Command times

`python benchmarks/commands.py --max-processes 8`, in wall seconds with the start of Python. Small is 2
workers and 2,000 rows. Usual is 8 workers, 200,000 rows, a holdout of a million and 2,000 rounds. The
columns before the change, and the last one, are single runs; usual after it is a median of three,
except for `generate` and `train`.

| Command | Small | Usual | 10x workers | 10x rows | Usual, after | 10x rows, after |
|---|---|---|---|---|---|---|
| `--help` | 0.28 | 0.14 | 0.15 | 0.15 | 0.17 | 0.10 |
| `generate` | 0.90 | 1.86 | 2.71 | 16.5 | 1.91 | 10.3 |
| `check` | 1.15 | 2.00 | 3.35 | 7.56 | 1.66 | 5.86 |
| `statistics` | 0.95 | 1.09 | 2.35 | 2.06 | 0.90 | 1.99 |
| `provision` | 1.15 | 1.89 | 3.59 | 7.55 | 1.36 | 7.37 |
| `simulate`, 100 rounds | 1.57 | 4.37 | 22.3 | 14.2 | 2.58 | 12.2 |
| `train` | 2.58 | 21.4 | | 19.0 | 14.6 | 21.6 |
| `status` | 1.08 | 0.76 | | 0.64 | 0.67 | 0.68 |
| `audit` | 0.80 | 0.71 | | 0.61 | 0.68 | 0.58 |
| `speedup` | 0.82 | 0.91 | | 0.86 | 0.89 | 0.95 |
| `report` | 1.06 | 1.35 | | 1.29 | 1.33 | 1.45 |
| `stop` | 0.81 | 0.67 | | 0.70 | 0.65 | 0.78 |
| `export` | 0.84 | 0.70 | | 0.66 | 0.63 | 0.79 |
| `export`, ONNX | 1.70 | 1.74 | | 1.72 | 0.98 | 1.86 |
| `predict`, Parquet | 0.62 | 1.39 | | 5.63 | 0.88 | 3.25 |
| `predict`, CSV | 0.79 | 2.43 | | 16.7 | 1.67 | 10.7 |
| `evaluate` | 0.73 | 1.25 | | 4.77 | 0.91 | 3.99 |
| `evaluate --by` | 0.67 | 2.04 | | 7.14 | 1.45 | 5.60 |
| `merge-histograms` | 0.52 | 1.15 | | 1.18 | 0.60 | 0.92 |
| `members renew` | 1.26 | 1.09 | | 1.00 | 0.65 | 0.60 |

The empty cells need 80 real workers, for which the machine had no room. `demo` has one size, and
`worker` is what `train` runs.

No command grew faster than its input. The worst gap was `predict` on CSV: 21 times the small input's
time, and 412,000 rows a second at the usual size, below the target of 500,000. Every command that
streams rows had a wall time equal to its CPU time. Reading, encoding and scoring now run on one
thread each, in order and one chunk ahead. Alternating runs on 4 million rows, in seconds:

| Input | Before | With threads | Also without a dictionary for the scores |
|---|---|---|---|
| Parquet, wall | 2.59, 2.86, 2.72 | 1.91, 2.32, 2.05 | 2.00, 2.31, 2.26 |
| Parquet, user CPU | 2.12, 2.33, 2.14 | 2.06, 2.30, 2.10 | 1.89, 2.12, 1.77 |
| CSV, wall, first series | 4.85, 5.28, 7.22 | 5.41, 5.50, 6.38 | 6.00, 6.31, 6.84 |
| CSV, wall, second series | 7.09, 6.49, 6.16 | | 4.60, 4.59, 5.66 |

The dictionary saves a tenth of the CPU time, and no wall time. In the first CSV series, where the last
two columns run the same code, the threads lost: CPU time equalled wall time, so they found no free
core, and they cost about 10% more CPU. `predict` now does 1.1 million rows a second from Parquet and
600,000 from CSV at the usual size, and 3.1 million and 935,000 at ten times that.

### Ten times the columns

That table had no wide input, and the worst gaps were there. With 140 columns, on four cores of a machine
with a load of about 30, in alternating runs:

| Command | Cause | Before, s | After, s |
|---|---|---|---|
| `check`, 200,000 rows | Two large regular expressions were compiled for each chunk of each string column. A cheap one now removes plain text first | 7.8, 6.6, 7.0 | 4.5, 3.3, 4.0 |
| `predict`, 300,000 rows of CSV | A 1 MiB block had 700 rows, so each column's fixed cost dominated. A chunk now joins up to 16 blocks, for about 80 MB more memory | 11.0, 8.8, 8.2 | 4.7, 5.5, 4.7 |

Summarizing the shards on four threads, on top of the first change, took 4.8, 5.6 and 4.2 s, and was dropped. The
four cores were shared, so an idle machine might gain. These runs had cached bytecode; without it every command
takes up to 0.4 s longer.

Not fixed: measuring the effective node count from 1,000 full traces takes 23 s and 1.4 GB, of a
report's 25 s. I suspected the garbage collector; turning it off gave 21 s. Shorter traces would be
faster, but `report` would then disagree with `speedup`.
