# Duplicate entries kept a returned site out of the steps

**Found by** an independent test of the core. 21 real workers in three sites trained a large model. One site was cut off for 12 s, and returned on a link that takes 4.6 s for a vector.

**How it showed.** 41 MB delivered three entries, the backlog grew without bound, and the site's weight stayed 0. With shorter gradients the job waited for it, and then left it again.

**Causes.** A trace of each worker's sources and large messages showed the first three. One entry was sent more than 30 times.

| Cause | Fix |
|---|---|
| A probe times out on the full link, so the head takes another parent, which sends the entry again while the first still does | While a former parent in another site is sending, the worker pulls only from that one, for at most a start timeout |
| Whenever the head lost its path for a moment, each other worker pulled from another site, because its wait had begun long before | That wait begins again with each change of the parent |
| A source that had been silent for a link timeout was replaced at once, each time with another copy | The wait also begins again with each source in another site |
| A worker asked for a wait only if its gradient took less than a liveness timeout | Half of a start timeout, as for an entry |
| Its request ended when it had caught up, and expired before its push arrived | It lasts until the worker is in a step, or has missed three more |
| Workers that have just caught up first vote without totals. That counted as the head's first sum, so the first total left alone, and the whole sum queued behind it | With a large model, a sum without answers is not the first |

The last cause showed only when the other fixes shifted an existing test by half a second. Its site then missed the leader's wait, and stayed out for another cycle.

**Result.** With the finder's script, the site's backlog was 22 after 60 s, and growing. With the first five fixes, it fell to 0 in three of three runs, 60 to 135 s after the return, with about one copy of each entry. Two of them went on for two minutes, and kept the site. With all six, one run on overloaded cores took 165 s.

**Cost.** A tampered former parent can delay one entry by a start timeout. More than `f` workers that have caught up, and still miss the steps, cost up to three more waits. The job then runs at that link's pace, which was about 12 s a round.

**Tests.** In `tests/protocol/test_one_narrow_site.py`, `test_a_missed_entry_crosses_once_although_the_head_changes_its_parent` and `test_a_site_rejoins_although_a_gradient_takes_longer_than_a_liveness_timeout`. No test isolates the second and third fix.

## A link that becomes narrow without an outage

The same test narrowed a site with two co-signers to 3.1 s a vector. That stays open, and 0.6.0 has it too. Eight or more copies for those co-signers enter the site in a round, before it counts as [narrow](narrow-site.md).
The round then times out, dials fail on the full link, and each new term adds its own copies. The verdict `narrow` is also lost with each term, and whenever a round waits for gradients.
With the fixes above, one run logged one entry in 105 s. A fix must keep that verdict, and stop the copies that are already queued. I did not try one.
