# One site behind a narrow link

**Found by** a test of the limits. 21 real workers in three sites trained a large model, and one site's link was limited in both directions.
Where one sum up and one total down needed 4.4 s, a round took 7.1 s, with a pause of 42 s and two elections. `status` blamed the processors.
In a simulation of six sites with vectors of 16 MB and one link of 100 Mbit/s, the site was in 1 of 40 steps.

**Cause.** The copies that make a round fast on equal links. A head sends its sum to every root, and a co-signer gets every site's sum. So 4 to 6 vectors left the site in a round, and 5 to 10 entered it.
A round that took over three usual ones ended its term, and the next term repeated all transfers while the old ones were still queued. A wait of over a start timeout left the site out.

**Fix.** The leader already names the workers that were late in four rounds. A site is *narrow* if most of its workers are named although their gradients are not slow.

- No copy enters or leaves it. The co-signers request its sum from the leader, as they do any missing vector.
- Its co-signers get no proposal if the others suffice, unless those have not signed after a liveness timeout.
- A handover prefers roots elsewhere, and the next leader inherits the verdict. Without that, each term would begin with four slow rounds.

**Options.** Simulated seconds for a round, on three sites of seven with vectors of 16 MB, one link of 100 Mbit/s and terms of 20 rounds. The floor is 3.4. Each cell has the mean and the median of about 135 s, which include the change of the rate.

| Rule | The link becomes narrow, seed 1 | Seed 2 | It is narrow from the start |
|---|---|---|---|
| None | 10.3, 4.9 | 9.0, 4.9 | 13.4, 12.5 |
| No request for a copy whose bytes are arriving | 7.9, 4.9 | 6.4, 4.9 | 9.6, 8.1 |
| **Narrow sites** | 5.2, 3.5 | 5.4, 3.6 | 5.0, 3.5 |
| Both | 7.9, 3.6 | 4.5, 3.5 | 4.5, 3.5 |

The second rule adds nothing consistent to the third, and it would let a head stall the co-signers by sending slowly. So it is not in use.
I rejected a threshold on a head's own upload time without a run: if all links are equally narrow, every sum would go through the leader, which is slower.

A wrong start: the second rule first seemed to have no effect at all. The simulator scales a small vector's size only after the packets are formed, so an announcement did not overtake its copy. The table's runs lower `MIN_CHUNK_BYTES` in `links.py` and `replication.py` to correct that.

On real processes, with a site's sum of 1.65 MB and a total of 3.9 MB, one run each:

| Link | Floor | A round, and the longest pause, before | After | MB out and in, before | After |
|---|---|---|---|---|---|
| 20 Mbit/s | 2.2 s | 4.2 s, 5 s | 3.0 s, 10 s | 5.0, 3.6 | 2.6, 5.3 |
| 10 Mbit/s | 4.4 s | 7.1 s, 42 s | 4.8 s, 5 s | 7.1, 5.6 | 2.0, 3.8 |
| 5 Mbit/s | 8.9 s | 13.3 s, 50 s | 10.5 s, 31 s | 7.4, 5.6 | 2.5, 4.2 |

The first row includes the rounds before the site was named. The machine was busier in the runs before the change, which took 2.1 s a round without a limit, against 1.0 s.

**Cost.** A site that returns counts as narrow for a round or two. `benchmarks.faults.fault_costs cut slow --seeds 1 2` takes 0.5% longer, and its slowest round 3.49 s instead of 3.33 in one seed.
A co-signer that withholds its signature while a site is narrow costs a liveness timeout in each round.

## A site that has been left out

It never returned if an entry took longer on its link than a round of the others. Its request to rejoin only lengthens rounds to 0.4 s.
The first attempt stopped at two objections: a subtree is only a claim, so one attacker could add a start timeout to every round, and a site on a fast link would stop the job while it catches up.

**Fix.** A worker signs a request once its backlog has not fallen in three consecutive samples, a liveness timeout or more apart. It renews that until it has caught up. While more than `f` connected workers have one, a round waits up to a start timeout for them.
A site that gains never asks. Nor does one whose entry takes half of a start timeout, because the wait would not help. The backlog counts up to a certified header, so a parent that only omits pushes causes no request.

On real processes, that alone failed in one run. With 1.2 Mbit/s, the missed entries filled the link, so each new term's dials timed out. The site then requested a view change, at which the leader hands over, and every second round began a term.
So a worker that is two entries behind now requests one for a lost path only after half of a start timeout. That delays a failover which needs its request.

Simulated, with entries of 2 s and rounds of 0.5 s, the site asked 9 s after its return, and was in a step after 57 s. Real, with 7 of 21 workers behind 1.5 Mbit/s, entries of 0.5 s and rounds of 0.26 s, it had caught up 43 s after an outage of 10 s. The job made one step in 28 s of those. With 1.2 Mbit/s it was back within 60 s.

**Cost.** The job took 4 steps in 45 s of that time, and then ran at the site's pace of 5 s, as it does for a narrow site that was never absent. A returned worker's weight ranks above the others' speed.
A tampered head can cause such waits by delaying its site's entries, as it can by delaying their sums.

**Tests.** `tests/protocol/test_one_narrow_site.py`. Its former expected failure allowed 30 s, which only a job that stops within 2 s of the return could meet. The limit now follows from the backlog when the wait begins.
