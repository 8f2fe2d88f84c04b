# Commands saw only the minority of a partition

An independent test of the core cut off the site with the five workers that commands ask. `status` advised
removing the majority, which was training, and a revocation never reached it.

Commands asked more workers only if none answered. They now ask up to 64 more if every answer lacks a quorum,
which can take one more query timeout of 5 s. The test is
`test_more_workers_are_asked_if_no_answer_is_conclusive`.
