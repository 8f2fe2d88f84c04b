# A copied shard lost a file without a final line break

An independent test of the data connectors copied a shard without its modification times. The scanner
took each file for a new one, and rejected one for its last line, although the first start had accepted
the same bytes. The worker went from 400 rows to 10.

The test of the last line detects truncation, so it now applies only if the size differs from the
accepted one. All rows are still validated, and it costs nothing. The test is
`test_accepted_file_without_a_final_line_break_survives_a_copy_and_an_append`.
