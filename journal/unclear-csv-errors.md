# CSV errors named the wrong cause

A review of the project's journal listed these. `tests/data/test_csv_errors.py` has each.

| Input | Result | Now |
|---|---|---|
| A row above the parser's block of 1 MiB, or an unclosed quote in a large file | "corrupt" | The message names both causes |
| A value above 128 KiB in the first 50 lines | "not CSV", from the field limit of the header search | Read |
| `.GZ` | "not CSV" | Read |
| A row with another field count that is not UTF-8 | "corrupt" | The message names the encoding |

In the last case, PyArrow still prints an ignored `UnicodeDecodeError` first, because it decodes the row before it calls the handler.
Its bzip2 reader also refuses a file with an empty stream between two others, which is then called corrupt.
