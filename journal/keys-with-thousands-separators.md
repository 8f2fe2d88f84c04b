# `5,411` was another key than `5411`

**Found by** an independent test of the data connectors.

**How it showed.** A site that exported keys with number formatting trained other buckets than the others, and such rows scored as unseen keys.

**Cause.** The canonical text of a key kept commas, because `101,202` can also be a list of codes.

**Fix.** Encoding version 4 removes commas, spaces and apostrophes between groups of three digits. Lists stay different from each other, and
a file that has both `101,202` and `101202` is refused. A dot cannot be told from a decimal point, so an undeclared column with a key's name
is refused if all of its values can be such integers. Stored encodings keep their version.

**Tests:** `tests/data/test_thousands_separators.py`, which replaces an expected failure.
