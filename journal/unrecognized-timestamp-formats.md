# Timestamps, durations and amounts in some formats were taken for keys

**Found by** an independent test of the connectors. `2024-10-22-08.32.06.000000`, `20241022T083206Z`, `22/Oct/2024:08:32:06 +0000` and
`22 days 08:32:06` were dropped as row identifiers. `PT162S`, `16.28DR`, `US$16.28` and `SEK 16.28` were hashed.

**Cause.** The patterns of formatted dates and numbers lacked these forms, so they counted as text.

**Fix.** They are refused with the remedy, as the other formats are. `20240131_134500` stays a key, because batch numbers have that form.

**Test.** `tests/data/test_dropped_columns.py`.

**Regression.** A review found that the categories `30 days` and `Mac 10.15` were refused. A duration now needs its time of day, and an amount one of about 40 currency codes.
The test is `test_similar_keys_are_features`.

An independent test of that change found that pandas omits the time if all durations are whole days. An account's age became a hashed key, which cost 34% more loss.
Only the number of distinct values separates the two cases, so both forms are refused if a shard has over 64. The test is `test_duration_or_amount_with_a_unit_is_refused`.
