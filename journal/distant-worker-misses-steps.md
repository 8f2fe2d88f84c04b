# A round trip of 0.6 s costs a worker most of its steps

An independent test of the core gave one of 20 workers a round trip of 0.6 s, with vectors of 160 kB. Its true share was 0.44, and it was named.

A trace on real processes showed three causes:

1. Entries and pushes each wait for the previous one's answer, and take more than half a round trip in TCP's slow start. A total is then 3 to 5 rounds old when it arrives,
   and the next follows 2 or 3 rounds later. It is usable for 4.
2. A handshake takes three round trips, which exceeds the link timeout, so the worker changes its parent several times in a new term.
3. After two neighbors had sent entries, each batch overlapped the one in transit, so most entries arrived twice for as long as the worker was behind.

Only the third is fixed, because it slows every catch-up: `test_no_batch_overlaps_a_pending_one`. It did not raise the share.

| Real processes on a loaded machine, one run each | True share |
|---|---|
| Before | 0.20 |
| Without overlapping batches | 0.09 |
| And with rounds of up to 0.8 s, not 0.4, for a worker without a usable total | 0.64 |

The last would double what one hostile worker can cost the job, and still not suffice.

**Fix of the first cause.** New entries now follow a pending batch at once, as long as both together would fit into one batch, and a second push may follow an unacknowledged one.
Neither applies to a large model, whose transfers take longer than a round trip. The table has the omitted steps among the first 70, in the simulator. A vector's time stands in for TCP's slow start.

| Round trip | A vector | Before | Further entries | And two pushes |
|---|---|---|---|---|
| 0.6 s | 0.15 s | 6 | 0 | 0 |
| 0.6 s | 0.25 s | 53 | 61 | 0 |
| 0.6 s | 0.3 s | 59 | 62 | 1 |
| 0.8 s | 0.15 s | 42 | 3 | 0 |
| 0.9 s | 0.1 s | 28 | 5 | 0 |
| 1.0 s | 0 | 14 | 4 | 5 |

The fix was not repeated on real processes. The second cause remains: a round trip of 1 s equals the link timeout. The test is `test_a_worker_whose_round_trip_is_up_to_1_second_is_in_the_first_40_steps`.
