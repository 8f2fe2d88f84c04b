# What can be deleted outside the core

**Problem.** `src/` had 52,873 lines of Python at da4a91d4, and the goal was the 43,903 of 5882aca. About 20,000 of them are in `data/`, `client/`, `cli/`,
`provisioning/`, `monitoring/`, `launcher/` and `training/` without its PyTorch part. They were to shrink with unchanged documented behavior, results and speed.

**Result.** The goal is missed. A reading of all those files gave 179 lines, and half of that is formatting. The growth since 5882aca is documented features.

## Searches

| Search | Found |
|---|---|
| Vulture, and a search with mypy's types for unread members and parameters with one value, over all of `src/` | Four unused functions, one field, three exports, two parameters |
| Line coverage of `data/` by `tests/data` | No unused mechanism. The missed lines run in child processes, under other test directories, or after an error |
| Repeated runs of four or more lines | Imports and signatures, and the weights of an audit report |
| Functions that only forward their arguments, and have one caller | None worth inlining |

## Changes

Net lines in `src/`, from `git show --shortstat`.

| Commit | Lines | Content |
|---|---|---|
| Unused names and cycles | -10 | The names above. `load_module` moved to `pytorch/`, which ends the cycle in `training/`. The new contract then found a cycle in `data/`, which `parquet_row_groups.py` ends |
| Logic written twice | -95 | One view of a stopped run in place of three readers of its log. One list of amendment records. One manifest for built-in and external jobs. One source of a task's minibatches in place of two. One definition each of bucket offsets, numeric inputs, boolean aliases and codecs. No wrapper for the fault clock. This includes the split of `statistics.py`, and of the 100-line `check_job` |
| Trailing commas in short imports | -86 | Formatting only |
| One job for each file | +16 | `run_comparison.py`. Central training lost its weights. `read_all`, which the second commit had moved to the tests, returned because benchmarks use it |
| Vocabulary | -4 | "Restore" for "rollback". The earlier commits have "entry" for "version", and "attacker" for "liar" |

`factory.py` and `onnx_file.py` still import `training.pytorch` inside a function, because PyTorch is optional. That package imports neither, also indirectly.

The manifests of five kinds of job have equal bytes before and after, apart from their random IDs: logistic, an MLP on two sites, a warm start, and an external model with and without shards.
So have `status`, `checkpoints`, `audit` and `speedup` of one finished run.

## What stays

| Candidate | Lines | Why it stays |
|---|---|---|
| The patch of empty Parquet pages | 73 | Without it, 32 of the 40 tests in `test_parquet_pages.py` fail with PyArrow 27 |
| Decoding in a child process | About 90 | It saves [5.3 of 28.3 MiB](worker-memory.md) in each of 1,000 workers |
| File histories without tail digests, and statistics without row digests | About 65 | Jobs of 0.4.0 and earlier would lose the rows of a rotated log, or refuse an added shard |
| Comparing shards without IDs | About 50 | Earlier runs, and file systems without creation times, [would resume on other data](resumed-run-with-other-shards.md) |
| The files of former members in `run.json` | 10 | An earlier release [would refuse the run](downgrade-after-a-removal.md) after a downgrade |
| `decode_share`, `convert_layout` and `read_all` | About 40 | Only tests and benchmarks call them. Moving them would delete nothing |

## What a smaller source would cost

Each row is a documented feature, with the lines of the files that exist for it. The parts that other files have of it are not counted.
Deleting all of them would give 6,800 lines, of the 8,970 that the goal needs. None was deleted, because users' jobs depend on them.

| Feature | Lines |
|---|---|
| Shards that grow and rotate | 1,009 |
| Delta Lake, Iceberg, Hudi and Spark's commits | 954 |
| Inferring column kinds, canonical keys and CSV dialects | 806 |
| Recognizing a worker's shard, and a changed job | 789 |
| Validation rows that survive a rewrite | 713 |
| The HTML report and its history | 678 |
| Shards beyond memory | 658 |
| Faults on real processes | 378 |
| The traffic and the critical workers that `check` predicts | 336 |
| Warm starts | 299 |
| Time windows | 219 |

## Wrong guesses

- Leftovers of the roots' optimizer and of savepoints were expected here. The rewrite of the core had removed them, and only words in comments and messages remained.
- The cycle in `training/` looked like the two lazy imports. It was the import in the other direction, from `load_module` to the model file.
