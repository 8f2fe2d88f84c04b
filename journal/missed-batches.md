# A site never returned on a link with spare capacity

**Found by** an independent test of the core: 21 real workers in three sites, one of them behind 4 Mbit/s, of which the rounds used half. After an outage of 10 s, that link stayed saturated, and the backlog grew from 21 to over 100 rounds.

**Causes.** A trace of each worker's parent and source showed the first two. The simulated test showed the others.

| Cause | Fix |
|---|---|
| The first batch of missed entries had 1 MiB, and took 2 s. The newest header waited in the same packet, so the site's workers pushed for an old entry, and suspected their head | A batch of a large model starts at a sixteenth of that. It doubles while it takes at most a quarter of a link timeout longer than the fastest one, and halves otherwise |
| After three link timeouts without an entry, each worker pulled its own batch from another site. Those delayed each other, and every change of a source began a batch again | A worker whose parent is in its site waits 20 link timeouts. A new parent ends the right to a remote source |
| The site's old requests for a view change reached the workers before the leader could hand over, so all asked. A site of a third then had the median proposal, and elected one of its own, which first had to catch up. The job stood for 7 s | The workers ask only at the second such entry |
| The site became current in the middle of a round, whose wait used up the slack in vain. Its sums were then 0.3 s late in every round, and its workers left their head | The 2nd, 8th, 32nd such round of a term waits up to three times the others' time |

**Result.** The test's own script, one run each. Before, the backlog was 56 rounds after 30 s, with 500 to 7,500 kB for each of the site's rounds. With the first two fixes, it was 2 after 15 s, with 123 kB.

**Cost.** A tampered leader can omit a site for one more entry. A false claim of a returned subtree costs about six rounds in a term of 60. On a fast link, the first four batches are smaller, which costs three round trips.
If a parent in the site withholds entries in a job without the defence, the worker waits 20 s for another site's copy, not 3 s.

**Test.** `tests/protocol/test_missed_batches.py` fails without the first two fixes, without the third, and without the fourth.
