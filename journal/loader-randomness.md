# `iterate_batches` repeated, skipped and doubled rows

An independent test of the PyTorch clients found three faults.

| Loader | Result | Cause |
|---|---|---|
| A weighted sampler, and `generator=` | 30 equal epochs, with 425 of 1,000 rows | Only the loader's generator was seeded, and the global one was restored after each epoch |
| A shuffle buffer, or a sampler's own generator | A restart dropped 21% of an epoch and doubled 21% | The seed applied only until the first batch |
| An `IterableDataset` in four subprocesses | The same 35% of the rows were skipped in every epoch | Partial batches beyond `len(loader)` became the next epoch's offset |

The loader now has private states of the three global generators, which are swapped in for each batch.
The sampler has another set, so skipping a batch's augmentation does not change later indexes. Reseeding
before each batch would be simpler, but it would override a data set that seeds itself, as for a fixed split.
Generators in attributes are seeded in each epoch, also in persistent subprocesses.

An epoch has one more position for each further subprocess. A longer epoch is refused: storing the
epochs' true lengths would make the data position depend on the worker's disk.

The order of batches differs from that of earlier releases, and a data set whose `__len__` is too small
no longer runs. `tests/pytorch/test_batch_order.py` has eleven kinds of loader.

A later test zipped two iterators, which shared the data position, and 144 of 320 rows were never applied.
Resuming an iterator after another has started is now refused.

A later test of the clients trained 400 data positions on 20 distinct batches. Each seek reset a map-style data set's own generator to the epoch's seed, and
skipped the earlier indexes without drawing. That generator is now seeded for each batch, or for each seek in a subprocess.
The test is `test_seek_does_not_repeat_the_draws_of_a_data_set`.

A data set that shuffles a list in place still has another order after a restart. Restoring the list before each epoch would give one that seeds its own shuffle the same order for ever, and with `drop_last` the same omitted rows.
Repeating the shuffles of all earlier epochs is exact, but each seek would take longer as the job goes on. I built neither. The order stays random, so one epoch repeats some rows and omits others.
