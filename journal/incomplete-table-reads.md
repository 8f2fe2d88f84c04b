# Seven valid tables gave other rows than their current version

An independent test of the data connectors found these, all with exit code 0.

| Table | Cause | Now |
|---|---|---|
| A partition after column mapping, a new partitioning or object-storage paths | Files were selected by their directory | Rejected, unless every other file is in another partition's directory |
| A partition under a linked `data` directory | The table was searched only above the resolved path | Read correctly |
| An Iceberg table that another catalog registered | The numbers of its metadata files start again | Rejected if a lower number is newer |
| A Hudi partition with a subdirectory | The library lists only leaf directories | Rejected |
| A Hudi `METADATA_ONLY` bootstrap | Absent columns became nulls | Rejected |

Reading the first case would need a filter on rows. The cost is that these tables must be exported or named
whole. `tests/data/test_table_layouts.py` has each kind.
