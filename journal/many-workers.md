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

## The serial part of a round, and the start

A round of 1,000 processes took 600 ms, in which the cores were idle for 40% of the time. Fair scheduling lets all leaves finish together, and then an aggregator, a head, the leader and the co-signers work in turn.
By my estimate, signatures took 90 ms of those 240.

| Change | Measured by | Before | After |
|---|---|---|---|
| A native loop verifies a push's votes without the GIL, on up to eight threads. A summary no longer decodes all of its votes | 1,000 processes, three alternating runs: worker-rounds a second, and busy cores | 1,480 to 1,710; 17.3 to 18.0 | 1,770 to 1,785; 19.6 to 20.0 |
| A worker compared its file with each of 1,000 signed sizes, and opened it twice for each. The weights summed all row counts for each member | CPU time of one worker's start, on a loaded machine | 147 ms | 80 ms |
| Kits are written on 32 threads instead of 8, and a shard's ancestors are searched for a table once | Checks and kits, three alternating runs | 11.2 to 13.6 s | 9.7 to 15.4 s, so no measured gain |

The changes within a row were not timed apart. The whole start went from between 31 and 37 s to between 26 and 36 s, apart from the stall below.

Threads in Python could not do the first. With PyNaCl's lowest binding, 1,000 signatures took 63 ms on one thread, 24 ms on four and 41 ms on eight, because each call hands the GIL over.
The native loop needs the address of libsodium's function, which it takes from PyNaCl's private module.

**The goal of 4 ms of CPU is out of this design's reach.** Of about 10 ms at 120 workers, the polls of the core take 18%, sends and receives 12%, the learner 17%, the clip 9%, signatures 12% and the commit 6%.
Only signatures have a function above 2%. A property that builds one tuple takes 0.6%, which suggests that each wake-up starts with cold caches; I had no counters to confirm that.
The arithmetic, the signatures, TLS and the sync alone are about 3 ms.

Each of these ran once, with 100 workers on four loaded cores. The unchanged build had 9.3 and 10.1 ms, so only a large gain could have shown.

| Tried | CPU a worker-round |
|---|---|
| Each worker pinned to one core | 9.6 ms, and fewer busy cores |
| `SCHED_BATCH`, without and with pinning | 10.0 and 9.7 ms |
| Huge pages for the heap | 10.9 ms |
| The learner on the loop's thread | 8.5 ms. With 600 workers on a noisy machine, 9.4 against 12.6 and 13.3 ms |
| The commit there too | 9.4 ms |

Only the learner on the loop gained twice. It was rejected, because a hung read of a shard would then stop the worker's answers and its subtree. Running only a built-in step there is safe, and untried.

Still open:

- One of nine starts took 128 s. That is 98 s more than usual, and two start timeouts on the slower clock are 100 s. So the leader probably awaited a worker that was connected, but whose vote never arrived.
  That build had doubled the wait at a start, which I took back. Thirty simulated starts of 60 to 168 staggered workers did not stall, and the cause is not found.
- 30 workers take 43 to 46 ms a round, and 34 to 38 ms in 0.5.0. By the CPU time of each role, the leader's six verifications and each co-signer's review take about 10 ms each, one after the other.
  Sending each input to the co-signers as it arrives would overlap them. That changes the protocol, and was not built.
- The first election costs each of 1,000 workers 525 signatures and its gossip. A new job could begin in term 1, as an amendment begins a term.
- The slowest 1% of term changes cannot be told from noise on a shared host. Of 100 intervals without any change, the slowest cost 8.6 rounds.

With release 0.5.0, `benchmarks.faults.full_size --workers 900` took 196 to 257 s and up to 19.9 GiB, repeated 17 to 20 rounds and named no worker. With 20 workers and 40 million parameters, 40 rounds took 288 s and 64.9 GiB.
`benchmarks.scaling.node_count` gave at least 96% of the workers, in simulated open, ring, star and chain layouts. Neither was run again.

## Found by tests that a change of timing broke

Each passed before only with its seed, or barely.

- A held push of a worker with two parents spoiled its parent's sum, so a term waited 20 s for the whole site. Two of three seeds stalled.
- A pause of 32 s at one position recurred in every repair, and one of three seeds named the worker. A worker now expects its latest pause again at that position: 95 repeated rounds, from 195 to 600.
- A worker whose late total was in the sum counted as omitted, which ended a term.
- An aggregator had to miss three random checks. The next check now follows a missing answer at once.
