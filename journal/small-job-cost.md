# What a round of a small defended job costs

**Problem.** An early build of the log of gradient sums trained 30 defended workers 38% slower than 0.5.0.

The job is `gradmesh generate --workers 30` with 300 rounds, on three cores of a busy machine. The runs alternate, and `perf stat` sums the processor time of all processes.

| Build | Wall time | Processor time |
|---|---|---|
| 0.5.0 | 32.5, 30.0 s | 76.0, 74.5 s |
| After the sum of all inputs in one pass | 31.7, 33.1 s | 75.2, 76.2 s |
| The same, with `SCHED_BATCH` on the worker's threads | 37.2, 37.3 s | 77.5, 77.6 s |
| 0.5.0, later | 30.6, 30.5, 30.9 s | 78.5, 76.3, 75.8 s |
| With the fast path, and without idle polls of the replica | 32.6, 36.5, 34.1 s | 81.0, 74.2, 77.7 s |

The processor time is equal, and the wall time is 12% longer. With 4 workers and 1,000 rounds, one run took 13 s against 26 s.

The profile is flat. For each worker and round, there are 7.8 polls, 3.7 packets, 3.4 calls on threads and 9.4 signature checks.
The checks take 9% of the processor time, and TLS handshakes 10% in a job of 120 rounds. A round takes 92 ms against 84 ms.
The likely cause is that the co-signers verify all pushes after the round has closed, while the other workers idle. That was not measured by itself.
`train` also needs 0.8 s more at its end, because it folds every worker's log into a ledger.

- **`SCHED_BATCH`** was to stop a woken thread from preempting the holder of the GIL. It saved 9% of the context switches, and delayed each commit. Rejected.
- **The replica's poll** rebuilt its list of checkpoints each time, which was 3% of a profile. It now returns at once if nothing has changed. The gain is below the noise of these runs.
- **Wrong guess:** `py-spy` put 23% of the time into waking threads. On overloaded cores, it counts the wait after a preemption. `perf` shows 8% for the whole kernel.
