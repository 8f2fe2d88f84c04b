# A crash loop behind a narrow link renewed the wait for its snapshot

**Found by** an independent test of [the wait by a link's rate](wait-limit-ignored-transfers.md), on four real processes. A worker at 2 s for a push was killed every 12 s, and the others stayed in one round for over 430 s.

**Cause.** Each new process received the start of a snapshot at a sufficient rate, which extended the wait.

**Fix.** A parent ignores the transfers of a child whose connection has ended twice in one round. The same job now waits once for about 40 s, and took 198 rounds in 120 s instead of 20.

**Open.** If that link instead drops all packets for 4 s of every 12 s, its connection survives, and the job waits for its transfers. It advanced 13 positions in 180 s, against 479 with the fixed limit.
Ending the wait at such a silence excluded a healthy worker behind a congested link.

**Tests:** `test_a_crash_loop_that_aborts_each_snapshot_stops_the_others_only_briefly`. `test_the_others_keep_their_speed_beside_a_narrow_link_with_recurring_outages` is an expected failure.
