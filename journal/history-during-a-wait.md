# A state directory's report hid an outage

An independent test of the operator's tools killed two of three workers. The report of the third still showed
all as training.

The history was written only when a round had ended. It is now written once a minute in any case. The test is
`test_the_history_is_written_although_no_round_ends`.
