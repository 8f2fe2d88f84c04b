# A list of batches raised AttributeError

- **Finder:** an independent test of the clients.
- **Symptom and cause:** `iterate_batches` read `loader.dataset` without a check.
- **Fix:** an `InputError` names `DataLoader(batches, batch_size=None)`.
- **Test:** `test_list_of_batches_is_refused`.
