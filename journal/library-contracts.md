# The code against the contracts of what it relies on

## Problem

The tests ran on one kernel, one file system and the newest release of each library, and the simulator
models a disk and a network as their authors understood them. A wrong belief about a system call or a
library is invisible to both. An independent review read the code against the
documentation, and tested each doubt with an experiment.

Sources: Linux man-pages 6.03, excerpts of the kernel's `fs/locks.c`, the installed packages' sources, and
the pages and issue threads named below. "Experiment" is a run with the versions of the development
environment. "Review" is a reading of our code alone. No NFS or SMB mount and no GPU was available.

Of the new tests that can run against 0.2.0, 19 were run there, and all fail: three only because they
use a name that is new.

## Mismatches, fixed

| Area | Contract and source | What happened | Fix and test |
|---|---|---|---|
| msgspec | It skips an unknown field recursively, and raises `RecursionError`, which is no `ValueError` (experiment) | A message, query or amendment with deeply nested arrays passed every handler, and any exception on the loop ends a worker. Bulletin bodies had the same decoder. Only the greeting was protected | `decoding.py`; `test_decoding.py` |
| CSV | Arrow accepts any character after a closing quote (experiment) | Two stray opening quotes in one column joined the rows between them into one value: 2 of 4 rows were read, without an error. The old check covered only the last column of a block's last row, and refused valid text there | A value with a line break and a row's worth of delimiters starts one strict pass with Python's `csv`. Finding such values takes 3.5% of the parsing time. `test_input_formats.py` |
| Parquet | INT96 is read as nanoseconds by default (experiment) | 9999-12-31 became a date in 1816, so its time of day and of week were wrong | Microseconds; `test_input_formats.py` |
| PyArrow paths | A string may be a URI, and `~` is expanded (experiment) | The relative path `day-2024-01-31T13:45.parquet` was reported as corrupt. A name that is not UTF-8 gave a traceback | Absolute paths, and an error; `test_input_formats.py` |
| `F_GETLK` | `l_pid` is -1 for an open file description lock (fcntl(2)), negative for a remote lock, and translated to the caller's PID namespace (`locks_translate_pid`). kill(2) takes such values for process groups or all processes | `stop STATE_DIRECTORY` passed a negative ID to `kill`, and took 0 for no worker | `UNKNOWN_PID` and an error; `test_stop.py`, with `kill` replaced |
| Record locks | Closing any descriptor of a file releases the process's locks on it | `stop_job` in a program with a `MeshOptimizer` unlocked its own state directory | It uses the guarded query; `test_stop.py` |
| `flock` | On NFS an exclusive lock needs a descriptor that is open for writing, and on SMB a locked file cannot be read through another (flock(2)) | `members` locked the authority's key read-only, and read it again | A lock file. Not tested |
| `fsync` | A directory entry needs a sync of its directory (fsync(2)) | Only the process that created a state directory synced its parent. One from `mkdir`, or from a worker killed in between, could vanish in a power loss with confirmed commits | Each start syncs the ancestors on that file system; `test_directory.py` |
| `pwritev` | At most 1,024 buffers (readv(2)) | A record with more would fail with `EINVAL` at every start. It needs about 200 large vectors, so no job has met it | Batches; `test_directory.py` |
| `posix_fallocate` | glibc's emulation fails with `O_APPEND`, and can overwrite concurrent writes with zeros (posix_fallocate(3)) | The process table was opened for appending, and allocated by every process | No `O_APPEND`, and only if the file is short. Not tested |
| Temporary files | `rename` is atomic, but SIGKILL runs no cleanup | Each kill during a replacement left a file, up to the size of the model. `fchmod` ignored the umask. A full disk gave a traceback from `predict` | One `open_replacement` for two implementations, and removal at a worker's start; `test_directory.py`, `test_scoring.py` |
| TLS 1.3 | One AES-GCM key may protect 2^24.5 full records (RFC 8446, section 5.5, as TLS libraries quote it). The `ssl` module has no key update | At 90 MB a round, one busy link would pass that in 4,300 rounds | The connection closes after 256 GiB, and is dialed again; `test_tls.py` |
| X.509 | `VERIFY_X509_STRICT` needs a key usage in the authority, and key identifiers (experiment) | Our contexts do not set the flag, but an authority lasts ten years | New certificates have them; `test_tls.py` |
| uvloop | A closed loop leaves its signal handlers installed (experiment) | After `gradmesh.run_worker` returned, its caller ignored SIGINT and SIGTERM | They are restored; `test_stop.py` |
| `waitpid` | An ignored SIGCHLD survives `execve`, and `waitpid` then fails with `ECHILD` (execve(2), wait(2)) | Reading a shard in a child raised under such a supervisor | The caller reads the shard itself; `test_children.py` |
| Name resolution | The IDNA codec raises `UnicodeError`, not `OSError` | Only dialing handled it, not `--listen` and `--metrics` | `parse_address` refuses the name; `test_prometheus.py` |
| prometheus-client | Its server has a thread for each client and no timeout (its source) | A client that vanished kept a thread and a descriptor of the worker | 10 s; `test_prometheus.py` |
| CUDA and `fork` | `torch.cuda.is_available` makes CUDA unusable in later forks (its docstring) | See pytorch-adapter.md | A new interpreter; `test_commands.py` |
| PyTorch's generators | Each device has its own | Dropout on CUDA ignored the round's seed | It is seeded too |
| `torch.onnx.export` | It replaces a dynamic dimension with a constant if the module reads it as an `int` (experiment) | A module with `len(numeric)` gave a graph for exactly 3 rows, without an error | Refused with the remedy; `test_module_errors.py` |
| ONNX | A protobuf holds 2 GiB (`onnx.checker`) | No check | An error; `test_onnx.py` |
| safetensors | A type that NumPy lacks raises `TypeError` or `AttributeError` (experiment) | A traceback for a converted model | An error; `test_model_file.py` |

## The declared minimum versions

Nobody had installed them. An environment with each lower bound showed that five were false.

| Package | Was | Failure | Now |
|---|---|---|---|
| msgspec | 0.19 | Before 0.21 `DecodeError` is no `ValueError`, so no handler of a malformed message would match | 0.21 |
| safetensors | 0.4.5 | It has no `get_tensors`, so no model could load | Unchanged: the code uses `get_tensor` |
| PyArrow | 18 | With a read buffer, 18 refuses a file from our own `generate` (apache/arrow issue 43949). 19 to 21 read it, but that buffer had an out-of-bounds write until January 2026 (issue 48311) | 24. I did not establish whether 23 has the fix |
| Typer | 0.15 | With the Click that pip selects, 0.15.0 crashes in `--help`, and 0.16.0 passes None for a missing argument. 0.18 imports Rich for `--help` | 0.20 |
| onnxscript | 0.2 | A module's export fails with PyTorch 2.4 and 2.6 and onnxscript 0.2, and with 2.9 and 0.5 | 0.7 and onnx 1.18. Export checks for PyTorch 2.9; training passes its tests with 2.4 |

The tests of data, storage, transport, training, kernels, monitoring and the command line pass with
cryptography 43.0, Jinja2 3.1.0, NumPy 2.0.0, prometheus-client 0.20, Rich 13.7, threadpoolctl 3.5, uvloop
0.21 and xxhash 3.5. CI still installs only the newest releases.

## Checked, and correct

| Area | What | Source |
|---|---|---|
| Commit log | `fdatasync` covers the size after an append or a truncation. A new or renamed file's directory is synced. Short writes continue, as above 2 GiB they must | fsync(2), write(2) |
| Failed sync | It is never retried, and recovery writes the unsynced part again. A reader's `fdatasync` cannot hide the error, which reaches every descriptor that was open | fsync(2) |
| Other files | Kits, amendments, the run record, the file history and models use write, sync, rename, directory sync. The row caches have checksums instead, and events are repaired at the start | rename(2); review |
| Locks and `fork` | The state directory and the process table use record locks, which a child neither inherits nor releases. The two `flock` users do not fork | fcntl(2); existing tests |
| `PR_SET_PDEATHSIG` | It follows the forking thread, and that thread waits for the child | prctl(2) |
| TLS | Only 1.3, only the job's authority, certificates required both ways, no session ticket. The operator's certificate cannot serve. A revocation closes open connections | Experiment; existing tests |
| Flow control | Of a 90 MB frame, 102 kB were in uvloop's buffer when it paused the sender. It is given only immutable `bytes` | Experiment |
| Accepting | 300 connections that were reset at once, with or without data, reached no exception handler | Experiment |
| Tasks | An exception in a connection's task reaches the loop's handler without a garbage collection. The pool holds each task, and closes the connection of one that is cancelled before its first step | Experiment; review |
| msgspec | A decoded `memoryview` keeps pooled memory from reuse. An array header that claims 2^27 items fails at once. Appended fields are ignored by an older release | Experiment; its page on schema evolution |
| Kernels | With AddressSanitizer and UndefinedBehaviorSanitizer, including float casts, 219 tests of the kernels, malformed messages and large models gave no report. Buffers stay exported while the GIL is released, and peers' bytes are read through unaligned types | Experiment; review |
| Compressed CSV | Concatenated gzip, bzip2, zstd and LZ4 streams are read whole. Each is refused when cut by 1 byte, 5 bytes or half | Experiment |
| CSV and Parquet | CR line ends, a quoted header after a byte-order mark, a line break in a header, quotes inside a value, columns named `a` and `a.b`, half floats, decimals and `uint64` | Experiment |
| prometheus-client | Registration does not call `collect`, which would block the loop on itself | Existing tests |
| SIGCHLD in `train` | A job finishes with the signal ignored | Experiment, after the fix |

## Known, and left

- Only a handshake checks a certificate's dates. Closing busy connections at the expiry would stop a job
  sooner and protect no key that a revocation does not.
- A new value of a `Literal` or an enum makes an older release drop the whole message. Only
  `benchmarks/rolling_upgrade.py` would notice, and only if its job sends that value.
- Arrow formats a decimal zero with ten decimal places as `0E-10`, which is a different key from `0`. A change
  would alter the scores of released models.
- A row with a wrong field count and invalid UTF-8 makes PyArrow print a traceback, with no row value,
  before our error. A row above 1 MiB is reported as a corrupt file, and `.GZ` in capitals as not CSV.
- The kernels check a buffer's item size and not its format, so an integer array would pass for floats.
  Only our own wrappers call them.
- A program that copies the state directory of its own `MeshOptimizer` closes the lock file, and so
  releases the lock.
- `status` of a run whose workers are in another PID namespace shows no process IDs.

## Wrong guesses

- I expected msgspec to allocate a list from the length in its header, and Arrow to stop at the end of
  the first of two compressed streams. Both are handled.
- I expected the sanitizers to find something in the C code. The defects were in exception types,
  defaults and version numbers.
