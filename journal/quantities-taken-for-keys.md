# `12.5 days` and `KES 1700` became keys

**Found by** a review of the fix in unrecognized-timestamp-formats.md.

**How it showed.** `gradmesh check` accepted columns with hundreds of such values, and the job hashed them. The model could not use their magnitude.

**Cause.** The pattern had only whole days, and amounts with two decimals. Under a key's name, such as `payment`, even `KES 17.50` was a key.

**Fix.** It also has a decimal fraction with any suffix, and any number with a common unit or currency. These are refused if a shard has over 64 distinct numbers in them.
Counting numbers instead of values keeps categories such as `1.6 Diesel`. A key's name no longer excuses a currency with two decimals.

**Cost.** Keys such as `SAR1234` must have a key's name, or be listed in `categorical`. A run of 0.4.0 with such columns still resumes.
An integer with any other word stays a key, because `ATM 1700` is one.

**Tests.** `test_quantity_is_refused_unless_it_has_few_values` and the three after it in `tests/data/test_dropped_columns.py`.
