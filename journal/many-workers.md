# What grows with 900 workers

## Problem

The log of gradient sums had never run with more than 48 machines. The goal for one machine was 8,000 worker-rounds a second with 1,000 processes, which is 4 ms of CPU for each.

## Method

The simulator takes no time for a worker's own code, so it hides every overload. A scratch copy delayed each worker's events by their measured CPU time, 60 µs a signature and
4 ms for each end of a handshake. It ran 150 to 900 workers in six sites with large vectors. All figures in the next section are from single runs of it.

## Handshakes and starts

| Finding | Change | Before | After |
|---|---|---|---|
| After 2 s without an entry, each worker searched for those outside its `reachable_mask`. That mask grows by one hop in a tick, so at first nearly all seemed absent | A slow round starts no search, and an incomplete mask allows one probe in a tick | 19,556 handshakes in a second, at 900 | 229 |
| A dial that was refused during the start made the planned parent count as failed | A new term forgets refusals of its planned parents | 91 children at one head | 12 |
| The leader probed every worker below a failed head | It probes none if over 24 are missing | 99 handshakes at the leader, at 300 | 11 |
| A worker without a parent dialed all its ancestors | It stops at one that answers, or at two that may | 189 handshakes at the leader, at 300 in a star | 26 at any worker |
| A search replaced its three peers in every tick, and each new link got all requests | Above 48 members it keeps peers that search too | 4,377 handshakes at the start | 2,763 |
| A certificate's requests were verified again | Known ones are skipped | 666,000 signatures | 475,000 |

The second to fourth changes were measured together, each by the figure that it targets.

Rejected: keeping the searched peers in every job. A job of 20 with a single open dial between its sites then found that dial too late, and named workers.
One probe a tick in every case made a lone worker of 300 too slow to find the others.

**The start on 150 real machines** took four terms. I guessed that the followers had missed the leader's wait reason, and the simulator did not reproduce it. The traces showed leaders that received 20 pushes
of several MB a second and verified few. An election at half of the members leaves half of the aggregators absent, and their children go to the leader. A large model now elects nobody while requests still arrive.
150 simulated workers that start over 20 s then need one term, and have the planned tree. In the same change, a starting worker stopped counting as stranded, and a wait for recovery stopped making parents suspects.
Those two were found by reading, and have no figure.

Planning the tree from the certificate's signers was rejected on paper: workers hold different certificates. A committee that alone asks for view changes would
cut an election's 473 signatures a worker, but a bare quorum could lack it.

## CPU

A sampling profile of 100 processes had 8.2 ms a worker-round on the loop, 1.8 ms on the learner's thread and 0.5 ms for the commit. Of the loop's time, signatures had 21%, the clip 14%,
the ledger 3% (6% at 600 workers) and the history 3%. The rest is spread over a hundred functions. Half of all time is the interpreter. So 4 ms needs fewer signatures and less Python, and no single fix reaches it.

| 1,000 processes on 32 idle cores | Until all train | CPU a worker-round | Wake-ups | Worker-rounds a second |
|---|---|---|---|---|
| Before, three runs | 60 to 65 s | | | Not finished in 170 s |
| With the table above, and six new threads for each push's votes, three runs | 25 to 37 s | 13.8 to 14.6 ms | 11 | 1,280 to 1,340 |
| With the list below, two runs | 28 to 33 s | 11.2 to 13.2 ms | 7 | 1,420 to 1,640 |

The last row has other people's changes too, and its interval begins at round 14 instead of 60. Its changes were timed only together, except the threads:

- The clock of local workers slows with the workers for each core. Rounds of 0.7 s had three ticks, each with a probe.
- Free pages are returned after 0.3 s of CPU time, instead of every 3 s.
- A call on a thread needs no `Future`, and a table of the ledger is copied once.
- Votes are verified on three lasting threads. 167 signatures take 10.2 ms on one, 7.0 on two and 6.1 on three. **Wrong guess:** six new threads took 11.1 ms, although libsodium releases the GIL.

The ratio of 1,000 to 100 workers fell from about 1.55 to 1.19, partly because 100 workers went from 9.0 to between 9.4 and 11.1 ms. I did not find out why.
The first version of the slower clock was a NumPy float. Its comparisons gave NumPy booleans, and multiplying a mask by one crashed workers.

Not built:

| Option | Why not |
|---|---|
| Co-signers verify a sample of the votes | A leader could forge one vote, and so a failed check or the last vote of a quorum |
| A MAC for each root in place of a signature | A vote that only the leader can verify would stall the co-signers |
| Dials for the next term spread over its rounds | Not tried. The slowest changes cost 2.3 rounds, and the next parent's handshakes are the likely cause |
| Forking from several processes | Not tried. The start is 11 s of checks and kits, 13 to 18 s until all listen, and 4 s of election |

## Found by tests that a change of timing broke

Each passed before only with its seed, or barely.

- A held push of a worker with two parents spoiled its parent's sum, so a term waited 20 s for the whole site. Two of three seeds stalled.
- A pause of 32 s at one position recurred in every repair, and one of three seeds named the worker. A worker now expects its latest pause again at that position: 95 repeated rounds, from 195 to 600.
- A worker whose late total was in the sum counted as omitted, which ended a term.
- An aggregator had to miss three random checks. The next check now follows a missing answer at once.
