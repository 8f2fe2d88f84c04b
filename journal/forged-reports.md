# One worker could forge every worker's quality report

A review of the manual had listed it. Reports were gossiped without signatures, and the one with the highest round won. So any worker could replace all of them, and with them each site's quality, the alerts on it, and the warning of a model that is no better than a constant score.
`members add` had a special case for the same reason: a defended job ignored the row counts of dead and outbound-only members.

| Option | Verdict |
|---|---|
| Verify only when a command or a scrape reads the reports | A leaf could still displace all true reports, and the history reads them in every worker anyway |
| Sign each report in each interval | Every worker would verify 100 signatures a second, also in a job whose reports never change |
| Sign a report when its values change | Chosen |
| Take medians over a site, against a worker's own false report | It would hide a hotspot's true loss, and no longer be the loss over the site's rows |

A report's round is now that of its last change. A restarted worker gets its earlier report back from the others, and replaces it with a higher round, so a change spreads also while the job waits.
Commands verify the reports of all answers, and take the newest. The special case in `members add` is deleted.

**Cost.** A message of 900 reports grows from 68 to 134 kB. If all are new, their verification takes 95 ms on one busy core, which is 1% of the 9 s between messages. I did not time a job of that size.

**What no signature prevents.** A worker can lie about its own rows, as it can with its shard, and so change its site's means. A relay can withhold reports, or pass on old ones. The HTML report's row ages come from the workers' histories, which are not verified.

**Tests:** `test_a_relay_cannot_forge_another_workers_report`, which was an expected failure, and `test_a_command_takes_a_row_count_only_with_the_signature_of_its_worker`. They replace the tests of a report from the future, and of the special case.

## A report that nothing could replace

A review of the changed tests found that a tampered worker could sign its own report with the highest round that decodes. After its repair, no report could have a higher one, so the false quality and row count stayed. That was shown in a unit test only.
A fixed lower limit has the same fault. A worker now ignores a report that is over 2^40 rounds ahead of its own round, so the limit rises with the job.
The test is `test_false_report_from_the_future_is_replaced_by_the_next_true_one`.
