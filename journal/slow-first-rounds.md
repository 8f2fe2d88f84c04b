# The first rounds on narrow links took three times as long

`test_first_round_takes_the_time_of_few_vectors` failed after an unrelated change of timing. With 12 seeds for each of its two layouts, 0.6.0 exceeded its 15 s in 10 of 24, so it had passed by its seed.
All figures are simulated seconds until the second round, over those 24 runs.

| Change | Over 15 s | Slowest |
|---|---|---|
| None | 11 | 30.9 |
| A new term also forgets that its leader refused a dial. Workers of the leader's site had taken parents in other sites, because they started before it | 3 | 24.1 |
| And a leader's first round may take a start timeout, not half of one. At 10 s, workers left their parents and elected another leader, which repeated all transfers | 3 | 19.4 |
| And a large push waits for the acknowledgment of the previous one | 0 | 14.9 |

The first two are in use. The third is not: an acknowledgment can take a tick, which would delay each sum that follows a partial one, and I could not measure that on real links.

**Cost.** A leader that hangs in a process's first round is replaced after 20 s instead of 10.
The test is `test_a_start_needs_one_term_and_no_parent_outside_the_site_of_the_leader`.

The second cause may also explain the start of 1,000 processes that took 128 s, whose first round is slow. That was not run again.
