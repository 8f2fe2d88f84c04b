# Features were dropped as row numbers or row identifiers

**Found by** an independent test of the connectors, on real processes. A count of each card's earlier transactions was unused if the
rows were sorted by card: the held-out loss was 0.160, against 0.112 with the same rows shuffled. A `device_id` that was unique
except for three devices with all the fraud was unused too.

**Cause.** Both tests tolerate 2% of exceptions, for filtered and copied rows, and did not look at what the exceptions were.

**Fix.** The statistics also count a column's decreases within a file, and the rows of its most frequent key. An index with gaps
never decreases, and accidental copies repeat an identifier only a few times. With a restart, the name decides.
A column with an ambiguous name, or with a recurring key and no row's name, is refused until it is declared. Statistics of earlier releases give the same encoding as before.

**Tried.** An entity's name first made a column with a recurring key a feature. An independent test of that showed 5% to 7% more loss for an MLP if the
key was a placeholder, such as `guest` among unique customers. The counts cannot tell that from a fraud ring.

**Limit.** A running count that restarts only between files looks exactly like an index, and stays unused. `check` lists it.

**Test.** `tests/data/test_dropped_columns.py`.
