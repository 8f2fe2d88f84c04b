# Each promise, as three independent tests found it at e508e03

The tests ran unchanged programs as separate processes, recorded about 38,000 requests in the core's 34 random fault jobs, and compared the models with
their own solvers. State was in memory-backed files, so none tested a sync or a power loss. "Held" means that those runs showed no violation.
Each broken promise has its own file here, and the README lists those that are still open.

| Area | Held | Broken | Not checked |
|---|---|---|---|
| Training | No central server; one-way links; a quorum trains and a minority waits; progress after failures; every member finishes. Through the final models only: mixing, and each push applied once | Weights within 2%, and the naming of wrong ones: after an early addition or removal, an allowance, an empty shard's first rows, and many failovers. Equal bytes of the model files | Full size; the speedup; lost pushes at 900 workers; the tracker sum, other than by the audit; clocks; replay by seed |
| Durability | No round falls after kills, or after lost, corrupt and restored disks; data positions, in one run | Published rounds after `members remove`, with an expired waiver or one restored disk | The order of syncs; power loss |
| Defence | Flipped labels times 10 on 20 workers, in one run | The weight after `members allow` | Lag; informed attackers; false aggregators and roots; the bound on slowdown |
| Data | 80 file variants; about 30 Delta, Iceberg and hand-built Hudi tables; growing and cached shards with `rounds`; equal values across formats; shard identity | Only indexes and identifiers are unused; other timestamp formats are refused; changed shards with early stopping | Spark's quoting; deletion vectors and delete files; a real Hudi writer; a shard above 6 GiB |
| Models | Five of six fraud data sets within 0.5% of L-BFGS; `predict`, `evaluate`, histograms and ONNX | The sixth, with 280 positives, by 3.3% | A custom `Trainer` |
| PyTorch | About 24 programs against one process: restarts, edits, buffers, sparse tables, schedulers, the defence | A final sigmoid is refused; the API prints nothing | The examples; CUDA |
| Operation | Exit codes; `check`, `train`, `status`, `audit`, `report`; recovery; renewal; upgrades from 0.3.0 and 0.4.0; five of eight alerts | Errors on a full disk; `members add` to an old job; `stop` with a restored kit; `export` of a 0.3.0 run; a change through a cut-off worker; reuse of an address | Online alarms; the bounds of the history; systemd and Compose; wheels |
| Security | Foreign, expired and revoked certificates; key modes; a kit stops only its worker; loopback binding; no script in a report | | Privacy of rows and messages; imports by a model file; malformed messages; forged documents |

A prototype of `benchmarks.faults.sites` passed 24 jobs at the same commit. Two had six outbound-only sites, a neutral zone, 300 ms to one site,
1 Mbit/s to another, a tenth of the workers at a third of the speed, and kills: their true weights were within 0.01% with short rounds,
and within 0.9% with rounds of several seconds. No alert's condition held for over 12 s at the scraped worker.

## The core again, at abb3934

Another independent test checked 37 random fault histories of 2 to 28 workers in six layouts. Rounds, equal bytes, unnamed weights, naming, recovery and membership changes held.
Broken were the full weight of [a worker behind a slow link](snapshots-starved-slow-links.md), and the progress of the others beside a hung or crash-looping worker.
One defended job of 50 rounds left a worker 9% off and unnamed, which was not repeated. It did not check attackers, power loss or the full size.
