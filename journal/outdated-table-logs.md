# Tables were read at another version than their current one

An independent test of the data connectors listed these as leads. The tests are in `tests/data/test_table_layouts.py`.

**An outdated `_delta_log`.** It had precedence over the Iceberg metadata that a migrated table is written through, so replaced rows
were read. Modification times do not survive a copy, and each format can be the source of a conversion. Both logs are now read, and a difference
is refused. Only UniForm declares which log is generated. The cost is a second library and a second read for such a directory.

**Hudi log files.** The library omits the log files of a pending compaction, so the rows before their updates were read. The test reported that it also omits
file groups without a base file if the table has a metadata table; no such table was available. Each log file in the directory now needs a later base file, or a
commit that replaced its file group. This does not depend on the library's listing of log files.

**A failed Iceberg commit** (since fixed: committed-rows.md). A writer stores the metadata file first, and then updates the catalog. The directory is the same whether that update
succeeds or not, so no reader without the catalog can tell. Refusing would refuse every table of a catalog. The next commit repeats the version number, which is
refused, and the one after it is read correctly. A test showed that a successful update of the catalog changes no byte and no timestamp of the table's files.
