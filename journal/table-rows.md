# The rows read are the table's rows

## Problem

Release 0.3.0 took a shard to be every file under a directory, and a file to be whatever PyArrow returned. Small
reproductions of public bug reports showed five ways in which that is false. All ended with exit code 0:

- A Delta table of 100 rows, whose labels had been corrected once, was read with both versions of each row.
- A partition column, which exists only in directory names, was not a feature.
- A Parquet file that starts with an empty data page lost its rows.
- Spark's `"Cafe \"Luna\""` was another key than `"Cafe ""Luna"""`.
- `predict` ordered files differently from pandas, and wrote nothing to join on.

## Table formats

| Option | Result |
|---|---|
| Refuse tables | Not built. The input is not ambiguous, and an export doubles a 2 TB shard |
| Parse the logs here | Not built. Checkpoints, Avro manifests and reader features change with each release of a format |
| Let each library scan the rows | Not built. `deltalake` documents no row order for its scan, and a batch must be a function of the step. Sampling by row group would be lost too |
| Ask the library for the files, in this process | After the parent has used `deltalake` 1.8, a forked child panics with "Forked process detected". `check` and `train` both fork |
| **Ask the library in a new interpreter, and read the files here** | 0.85 s for 2 files and 1.47 s for 16,385, once for each change of the log. An unchanged log takes under 1 ms and 0.17 s. One run each |

All formats reduce to one record for a file: how the table's columns map to the file's, constant values, and a mask
of deleted rows. The sampler needed only row counts without the deleted rows. A table is also looked for above the
shard, because `shards = "table/*"` is the pattern that the README teaches.

Correct listings were not enough for a growing shard. The scanner dropped a removed file at once and accepted a new one
after two scans, so a compaction would have lost rows for one scan. A restart kept the recorded files that still
existed, with the same effect. A table's files now change together or not at all. One invalid file therefore holds back
the whole table; skipping it instead would drop every good row that a compaction had merged into it.

The history stores a digest of the mapping and the mask, not the record itself. A restart after a removal thus takes
the current version instead of repeating the old batches, as it already did after a deleted file.

Not done: Iceberg's equality deletes, which PyIceberg 0.12 does not plan, and Hudi's merge-on-read logs. No writer of
either was available to check a merge against, so both are refused. The tests' Delta and Iceberg tables come from
the formats' Python writers. Their deletion vectors, delete files and all Hudi tables are built by the tests; the
libraries' own scans agree on the deleted rows, and on Hudi's row count. I wrote code to restore Hudi's dropped partition columns, and deleted it
when the library turned out to refuse such tables.

## Partition columns

Values are untyped text, like CSV, so their type does not depend on which partitions one site has. `month=01` would have
been refused for its leading zero; it is 1, as in PyArrow. Directories above the shard count only when a column is
required. Otherwise `/data/run=5/shard` would have another schema than its copy, and with no such exception one
partition could not be scored alone. A stored column overrides the directory, so existing models keep their scores.
Forty rows that Spark 3.5.6 wrote flat, partitioned by three columns, and through its streaming sink encode identically.

## Empty Parquet pages

PyArrow 27 takes an empty page at the start of a read for the end of the column chunk, and continues that column
with the next row group. With three row groups of six rows, its first batch paired `row` 6 to 11 with `label` 0 to 5,
at full length. A count at the end of the file would come after those rows were used. So one read covers a single row
group, or as many as fit in one batch, and each batch's length is checked before it is returned.

To read the file instead of refusing it, a second Parquet library would have brought a second type mapping. PyArrow
skips index pages, so after a short batch the page headers are walked, and empty pages are relabelled in a private
memory mapping. Files that PyArrow reads whole never take that path.

## Backslash escapes

| Option | Objection |
|---|---|
| Arrow's `escape_char` | It applies outside quotes too, where Spark leaves `C:\dir` and `\N` unchanged |
| Decide for each row | `"a\\b, c"` is valid in both dialects, with different values |
| Search every file first | A second read, or decompression, of files without any backslash |
| **Search after the first backslash or parse error, and let the first decisive row decide** | An escaped file is converted in Python: 0.34 to 0.43M rows for each CPU second, against 1.1 to 1.8M |

Spark 3.5.6 wrote 500 files of ten rows, with random strings of quotes, backslashes, commas and line breaks. Release
0.3.0 refused 496 and misread 4. All 500 are now read exactly. A Spark file with `\\` between quotes and no escaped quote
is also valid RFC 4180, and is read as that. So is a concatenation whose first decisive row is RFC 4180.

## Outputs

No file order suits every reader. PyArrow's is the default because pandas users join by position, and `--copy` serves
all others. Training keeps natural order, so that an upgraded worker reads the same batches.

Writing an output in place would keep its mode, owner and links without any code, but a failed command would destroy the
old scores. The rename stays, and the temporary file gets the old permissions before its first byte. With an ACL, the
group bits are its mask, so copying only the mode would have given the group the access of a named user.

## Speed

5a22982 against ddb59fb, which also has the new value encoding. Three alternating runs of
`benchmarks/data_throughput.py --row-count 2000000 --repeat-count 1`, each with three of `predict`, on an otherwise idle
32-core EPYC virtual machine. A cell has the median and the range.

| | Before | After |
|---|---|---|
| Encoding Parquet, M rows/s | 2.45 (2.44 to 3.16) | 2.61 (2.43 to 2.64) |
| Encoding CSV, M rows/s | 0.61 (0.59 to 0.65) | 0.76 (0.61 to 0.77) |
| Summary of Parquet, M rows/s | 1.11 (0.92 to 1.28) | 0.89 (0.89 to 1.00) |
| Summary of CSV, M rows/s | 0.27 (0.26 to 0.28) | 0.28 (0.27 to 0.36) |
| Mean batch from Parquet segments, µs | 124 (123 to 148) | 155 (131 to 158) |
| `predict` on Parquet, s | 1.36 (1.12 to 1.46) | 1.43 (1.08 to 1.61) |
| `predict` on CSV, s | 4.07 (3.58 to 4.35) | 3.93 (3.05 to 4.61) |

All ranges overlap, but the Parquet summary looked a fifth slower. A core's speed varies by more than that here, so I ran
both versions at once on one core and took the least CPU time of eight passes over a million rows. On three cores, the
summary took 0.70, 0.74 and 0.80 s before, and 0.70, 0.73 and 0.81 s after. Decoding Parquet alone, a third of that,
takes 2% to 4% longer.
