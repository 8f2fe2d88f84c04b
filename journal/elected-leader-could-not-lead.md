# An elected leader could not lead

**Found by** a trace of 900 workers on real machines, whose start took 50 s instead of 19 s. The leaders of two terms never took that role.

**Cause.** A process whose disk may be an old copy cannot know whether an earlier process has led a term, and two leaders of one term could sign two entries with one index.
So it leads only if its own request is in the term's certificate. Any worker formed that certificate from the first half of the requests, so each such term failed with a probability of about a half.
That is every first start on several machines, and every reboot of most of them. In 24 simulated starts of 60 workers, 7 needed a second or a third election.

| Option | Result |
|---|---|
| The leader adds its request to a certificate that it receives | Unsafe. A process with an old disk could do that with an old certificate |
| The term is the first whose leader is in the certificate | Certificates would name different terms, and attackers could select the requests and so the leader |
| Every certificate waits for the leader's request | It would add a trip through the gossip to every failover |
| **It waits if one of its requests is from an unverified log** | Chosen. Only those requests now have an incarnation. The rule that lets a worker lead is unchanged |

**Cost.** If that leader is down, its term begins a link timeout after the last request, and then fails as before.
An unverified leader among verified requesters can still lose a term, but they propose only workers that have voted, and a worker is verified two entries after its first vote.

**Test.** `test_unverified_workers_need_one_election_at_a_first_start_and_after_a_reboot` in `tests/protocol/test_terms.py`.
It does not explain the slow start of 1,000 local processes, whose logs were new, and so could lead.
