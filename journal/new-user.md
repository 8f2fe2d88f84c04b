# The product as a new user meets it

## A data scientist

In a fresh environment, the README's first command installed and ran the demo in 46 s. I then saved three
banks' transactions with pandas, and wrote the PyTorch modules that people write first.

| What I did | What happened | Now |
|---|---|---|
| Left a UUID column in | It became 4,096 of 4,111 parameters. Held-out loss 0.16985, average precision 0.1636 | Not a feature: 0.16941 and 0.1671 |
| Ended the module with a sigmoid | Exit code 0, a passing audit, and ROC AUC 0.47 | Refused in the first step, from the output's autograd node |
| Wrote `forward(self, x)` | `check` said valid; `train` restarted the workers for 35 s, then printed a traceback | Refused by the preflight, which also runs the model once |
| Wrote `__init__(self, n_in)` | A traceback | A message with both signatures |
| Had an integer merchant code | A number, and no output said so | `check` lists each column's use |
| Named the label `is_fraud` | The message did not name the key | It names `data.label` |
| Wanted `get_job_status` in a notebook | The manual asked for `asyncio.to_thread` | Queries run on their own thread |

A row identifier needs two tests. The key sketch alone has a 6% error, and would drop a column in which one
busy merchant has 10% of the rows. Exact counts within each chunk alone would drop a customer column that is
unique in each small file. A probability cannot be recognized by its range, because the logits of a new module
are often within 0 to 1.

## The deployment examples

There was no container engine and no registry. Buildah built the unchanged Dockerfile, on two Debian 12 images
from debootstrap that stood in for `python:3.11` and `python:3.11-slim`. The image trained and resumed as a
non-root user with Compose's read-only mounts. `docker-compose config` accepts the Compose file; its port
mapping and restart policy were not run.

systemd 252 ran the unit in a `systemd-nspawn` container, and `systemd-analyze verify` accepts it. It restarted
after SIGKILL, stopped with exit code 0, and did not restart after exit code 2.

Both examples failed on compressed CSV, because both renamed the shard to `data`. They now pass its real path.
The guide had no installation step, and its upgrade step could neither stop nor await a worker that accepts no
connection.

## CUDA

The CUDA tests have still not run. No GPU machine could be started, in repeated requests over 80 minutes.

## Files of a release

`tests/compatibility/releases/` has an archive that 0.1.0 wrote: two killed runs, a stopped worker with its kits,
and a model. Storing the logs is the only way to test a change of the decoder, since a test that writes with the
current code agrees with itself. The certificates last from 30 years before to 500 years after.

Resuming the attacked run found that 0.1.0 forgot a quarantine when all workers restarted: the attacker's weight
ended at 0.015 instead of 0. Accusations are now durable.
