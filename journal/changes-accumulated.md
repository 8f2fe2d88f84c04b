# Each change of files added to the history and to the memory

An independent test of the connectors passed files through a shard of constant size. The history grew from 4 kB to 307 kB in 227 changes, and the process from 232 to 1,176 MiB.

- Only the steps that a restart can repeat need their exact files, since a restore uses the latest ones. Earlier changes, beyond the last eight, are now merged into the first.
- A sampler and its prefetchers referred to each other, so a replaced one waited for a full garbage collection. Closing a prefetcher now releases its parts and its owner.

Test: `test_history_and_memory_do_not_grow_with_the_number_of_changes`, which disables the collector.
