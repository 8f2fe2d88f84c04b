# Identifiers were used as features or as quantities

Independent tests of the connectors and the clients found both.

At 16 million rows, a unique transaction identifier became a feature, because the sketch's 24-bit digests
saturate. Longer digests would identify card numbers outside their site. The sketch is now compared with
the expected number of digests, and each shard adds one count, estimated from 64-bit hashes that stay local.

`cardBin` and `billingZip` were quantities, and the AUC was 0.725 instead of 0.859: names were folded to
lower case before they were split into words. The header's spelling is now split. Only new statistics change.

An identifier that each site numbers itself has the statistics of a customer in monthly shards. The name now
decides between them, and any other name is refused until the column is declared. A column with many nulls
stays a feature, because its nulls may predict the label. `tests/data/test_misread_values.py` has the tests.
