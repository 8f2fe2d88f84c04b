# The start of 1,000 processes, and the other commands

## The start

`python -m benchmarks.scaling.start_time` ran on 32 idle cores, in alternating runs. Cells are seconds since the command's start.

| Build | Kits written | All forked | All train | One worker's restart |
|---|---|---|---|---|
| 0.6.0 | 9.5 to 10.2 | 15.1 to 16.8 | 23.4 to 28.6 | 1.0 to 1.9 |
| Before, beside 0.6.0 | 9.8 to 10.4 | 14.8 to 15.5 | 23.8 to 25.0 | 1.1 to 2.3 |
| Before, beside the next row | 10.1 to 10.5 | 15.8 to 18.3 | 25.5 to 30.9 | 1.3 to 2.4 |
| With the changes below, except the last | 6.5 to 7.4 | 11.6 to 13.6 | 20.8 to 26.7 | 0.9 to 2.2 |

So the checks that were added since 0.6.0 had cost nothing.

| Change | Gain by itself |
|---|---|
| One thread writes all kits, and 32 then sync them. Before, 32 threads replaced each file atomically, with 9,000 syncs and a contended GIL | 7.0 to 9.3 s became 2.4 to 3.0, on a busy disk |
| The search of a shard's ancestors for a table builds no `Path` | It had been 0.9 of the launcher's 5.8 s of CPU. Not timed afterwards |
| PyArrow imports pandas at its first use, if that is installed, and so did the child that reads each shard: 400 ms instead of 12. Those children and the commands now block that import until a factory runs | With pandas, forking 125 workers on four cores took 4 s instead of 12. The machine of the table has none |
| TLS sends no chain, as in [the queries' entry](queries-of-many-workers.md) | A quarter of each handshake, and those were a third of the election. Not timed with 1,000 |

`sys.modules["pandas"] = None` failed, because Cython's import returns that None. Hard links for the 1,000 manifests saved a further 0.6 s, but would share one owner and mode among all kits.

What remains has no hot spot. Each worker needs about 330 ms of CPU until it trains, which is 10 s on 32 cores: 60 ms to load, 65 to build its node, and 200 for the election and two rounds.
The forks are serial, at 5 ms each, but already keep over half of the cores busy. A new job that began in term 1 would save most of the election. That changes who may lead after a lost disk, and was not tried.

On 48 real machines, the last of 900 processes started after 12.3 s, and the first entry followed at 19.4 s. The leader of term 1 had started after its own election, and so could not lead.
Large models delay their election until no request arrives. With a small one, that gave 150 simulated workers 2.7 times the traffic and no earlier entry, in one seed, so I left it.

**The stall of 128 s is not explained.** Twelve starts of 1,000 processes did not show it. Nor did 120 simulated starts of 48 or 96 workers with random pauses of up to several seconds, of which the slowest took 11 s.
The benchmark now prints the wait reasons and the start timeouts of each run, and a timeout's event names the missing workers.

## The commands

No command was slower than in 0.6.0, in one run of `benchmarks.performance.commands` for each with 2 and 8 workers. With pandas installed, each takes 0.3 to 0.8 s less CPU time.
A round of a PyTorch loop with `own_loop sparse --workers 2` took 46 to 50 ms, against 44 to 52 in 0.6.0 and 16 to 22 under DDP, in three alternating runs on a busy disk. These were the gaps:

| Command | Cause | Before | After |
|---|---|---|---|
| `provision` of 900 shards on 32 cores, and `check` | Only `train` read the shards in parallel | 30 to 36 s | 5.4 to 6.0 s, with the kits' gain |
| `status` and `audit` of a stopped run of 300 workers and 40 rounds. `train` at its end and when it resumes, `export`, `set` | Each worker's manifest was parsed twice, and its whole log replayed | 23 and 14 s of CPU | 5.2 and 3.4 s |
| `set` or `members` with 1,000 kits | Two syncs for each kit, in turn | 7.4 to 8.9 s | 1.4 s on 16 threads; 2.1 on four |
| `evaluate --by --histogram` of a million rows, and `merge-histograms` | Python loops over 30,000 bins in each group | 8.8 and 5.7 s of CPU | 4.1 and 1.4 s, with equal bytes |
| `report` with a site that drops connections | Three queries waited 5 s each for it | Not timed | Not timed |

Shards in S3 are now never read in children, also by `train`. The listing starts the client's threads, which a fork lacks, and some providers of credentials may need them. That is a precaution: no hang was seen.

**`export` with a kit** takes 33 s for 40M parameters because its 330 MB travel at the promised 100 Mbit/s. I had written a download from four workers at that rate each before I saw that it breaks the promise.
Between sites it was slower still, since each stripe of 4 MB has a new connection, which takes 0.5 to 0.6 s at 50 ms. Three open requests should reach the limit there. A test shows their overlap, but I did not time them on such a link.

**Tests:** `tests/cli/test_pandas_import.py`, `tests/provisioning/test_kit_durability.py`, `tests/client/test_state_cache.py`, `tests/client/test_download.py`.
