# `members update` left a running worker on its old rows

An independent test of the operator's tools updated a shard during `train`. The change was confirmed, and the new rows' coefficient ended at 0.000.
A worker compared its shard with the signed one only at its start, and even then accepted the files of its previous start.

| Option | Verdict |
|---|---|
| The launcher restarts the worker | Leaves deployments wrong |
| Swap the sampler under the learner | The validation rows, the cache and the file history all belong to the old shard |
| The worker stops, and opens its shard again | Chosen. It uses the checks of a start, so a wrong `--data` exits with 2 |

My first version restarted at every update. An existing test showed that an update of an unchanged shard must repeat no round, so a worker now stays
if the signed description is equal, or has the ID of the directory that it scans.

A later independent test broke that fix twice. The old shard passed the check if it had the sampled files of the new one, as when a file is withdrawn or the labels in the middle of a file are corrected.
A worker whose `--data` is that of its previous start now reads it once, and compares the signed row digest. A corrected copy of a table caused no restart, because it keeps the UUID, so a table's path is compared too.
And an update of a worker's own directory left its record outdated, so a later copy was refused.

An update to a path outside `data.shards` also made the next `train` fail. Such a path is now a link, like an added shard's.
The tests are in `tests/client/test_present_shards.py`.

**Cost.** The worker is absent while it loads the shard.

## An appended file was refused

That comparison refused a file that had grown since the update, if its worker had been stopped or restored meanwhile. An independent test of the operator's tools found it.
I compared the rows of a copy that was cut to the signed size. Within 15 minutes, the test of that fix showed a silent wrong result: an update that withdraws a file's last rows leaves the worker with exactly the same bytes, and it trained on them.
The size at the worker's previous start does not separate the two, because the withdrawn rows can be later ones. A file has no signed ID, and an equal path can be on another machine.
The refusal is the smaller harm, so I undid the change. The tests are `test_the_old_file_is_refused_after_an_update_has_withdrawn_its_last_rows`, and an expected failure beside it.
