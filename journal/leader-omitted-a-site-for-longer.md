# A tampered leader of a large model omitted a site for longer

**Found by** a [review of the tests](tests-of-0.7.0.md) that changed with the faster rounds. No test of an omitting leader had large vectors.

**Cause.** Workers ask to replace a leader whose entry omits more than `f` of those who have asked. A site that is cut off asks too, so its return deposed an honest leader.
[The remedy](returning-sites.md) gave such workers as many entries as they had missed. The others cannot tell that absence from an omission, so a tampered leader got the same time.

**Fix.** The grace period is deleted. An honest leader sees the same requests before it closes the round, and hands over with that entry. The new term has no requests, and no round is lost to an election.

Simulated, with 24 workers in four sites:

| | With the grace period | Now |
|---|---|---|
| Entries until a leader that omits a site is replaced | 15 | 8 |
| The same after that site's outage of 20 s | 15 | 2 |
| An honest leader, six seeds: elections after a return | 0 | 0 |
| The eight rounds after that return, in seconds | 14.1 to 16.1 | 14.1 to 15.4 |

**Cost.** A return starts one or two more terms. If the requests reach the leader between its close and its entry, an election follows, as in 0.6.0. One of two runs with 48 workers had an election, which I did not trace.

**Not built.** A second kind of request, which only a current worker signs, needs a new signed message. A worker that forgets its requests while it catches up could be kept from asking by a leader that sends only headers.

**Test.** `test_a_tampered_leader_is_replaced_as_soon_as_the_site_that_it_omits_has_asked`.
