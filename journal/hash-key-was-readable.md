# Other users could read the hash key

**Found by** an independent test of the defence, from reading. A state directory's `manifest.json` had mode 0644, and contains `data.hash_key`, with which a statistics file confirms guessed keys.

**Fix.** The manifest of a job with that key has mode 0600, in kits too. A worker rewrites its copy at each start. Another user can then no longer read that state directory with `status` or `audit`.

A model file must still have the key, because it encodes keys.

**Test:** `test_other_users_cannot_read_a_manifest_with_a_hash_key`.

A later review found the key also in a run's `run.json`, which has the job file. It now has the same mode. Test: `test_other_users_cannot_read_the_hash_key_of_a_run`.
