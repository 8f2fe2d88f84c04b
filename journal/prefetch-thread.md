# A prefetch thread repeated batches

- **Finder:** an independent test of the clients.
- **Symptom:** rows were applied 7 to 30 times in 15 epochs, without an error.
- **Cause:** the thread advanced `step_index` during `step`, which then looked like a rewind.
- **Fix:** `step` refuses a batch that another thread has drawn. A lock would not suffice, because the iterator also swaps the global generators.
- **Test:** `test_prefetch_thread_around_iterate_batches_is_refused`.
