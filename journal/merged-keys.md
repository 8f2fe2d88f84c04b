# Different keys had one bucket

A review of the project's journal found this. The versions `1.1` and `1.10`, or the accounts `0123` and `123`, were one key without
a message, because a key's canonical text drops the zeros that exporters add and remove.

One exporter spells one number in one way, so both spellings in one file are either two keys or inconsistent data. The statistics now refuse
that file and name the row. A hashed column may have a tenth of such keys, as with the postal codes of two countries, because more than that share a bucket anyway.
Between chunks, they compare the 16,384 keys with the smallest hashes. Spellings in different files still
merge, since that is how equal keys look in CSV and in a typed column. The encoding is unchanged, so stored models score as before.

An independent test of the connectors also saw `12kg`, `USD12.50` and `31JAN2024` become keys. They are now refused like their forms
with separators. `tests/data/test_misread_values.py` has all of these.

The other readings that the review listed are not decidable from a file, and stay as docs/data.md states them: short integers under an unknown
name, `NA` as a key, printable binary keys, a Spark file that is also valid RFC 4180, and damage to Parquet without page checksums.
