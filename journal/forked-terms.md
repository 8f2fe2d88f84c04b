# A forked term lost a published round

**Found by** reasoning about the [co-signers](co-signing.md). A simulated test then showed it.

**How it showed.** From 60 members on, a leader and two co-signers can all be attackers, and two sets of 5 among 7 roots share only those three. They certify entries A and B with one index.
A gets a quorum, and its child is shown to one worker, which publishes A's round. The next term continues from B, whose digest is higher. That worker then waited for a waiver, and lost the round.

**Cause.** An entry committed its parent. The next term's quorum shares only `f + 1` members with the one that has synced the parent, so it cannot tell which of two siblings that was.

## Options

All but the last were only reasoned about.

| Option | Result |
|---|---|
| 6 of 7 signatures, or 7 of 9 | Two absent roots end a term, or each large sum has two more copies. Five attackers still fork a term from 100 members on |
| The next term counts the votes for each sibling | Needs quorums of about `(n + 3f) / 2`, and all but `f` members after a fork |
| The worker discards its log on the evidence of the fork | It only automates the loss |
| **An entry commits its grandparent** | Chosen. It is PBFT's second round of votes, pipelined as in HotStuff, so it needs no new message |

An [earlier attempt](checks-from-below.md) had concluded that a second round of votes was needed, and missed that the next entry already is one.

**Fix.** Where `Roster.can_fork`, a header counts the entries of its term. From the fourth on, it commits its grandparent. A quorum then has the parent, and any newer entry of that term has the same grandparent, because only one entry with each index gets a quorum.
Such a term has at least four entries. Headers without the count, such as those of 0.6.0, commit their parents as before.

**Why four.** Attackers can also certify a second first entry, whose parent is a late entry of an earlier term. Its index is at most one higher: each entry's parent had a quorum, and the indexes of such entries never fall from term to term.
So it can supersede the term's second entry, but not its third. With three, the test's case `first_entry` loses a committed entry.

A worker also used to compare only the last entry of a batch with its head. A batch with an older entry and the conflicting header as its descendant could have made it vote twice for one index.

**A wrong first version.** Few tests have 60 workers, so I ran the fuzzer's small jobs with `can_fork` forced on. Recovery seed 9900130 then published round 5 after round 6: a worker with an old disk counted as verified at the child of the entry that lists its incarnation, which no longer committed that entry. It now waits for the commit.

An independent test then found two more places that had assumed the earlier commit. `status` showed up to three rounds that a worker without an address had not published, so its lower bound is now four rounds lower in such a job.
And early handovers could end every term before its fourth entry, so that nothing was committed. They now wait for that entry, as do the requests for a view change on behalf of omitted workers.
Below 60 members, that bound is still one round too high for a worker that stops after its vote for a term's first entry. The expected failure is `test_the_log_of_a_small_job_shows_no_round_that_a_worker_has_not_published`.
The history checker keeps the rule that a child commits its parent, which is the stricter one wherever no term has forked.

**Cost.** In such a job, the published round is one more behind the model, and up to three more when a term begins. A checkpoint, an amendment and the end of the job take one more entry, and up to two more in a new term. So with rounds of over about 8 s, a command can report its change as still pending after its 30 s. Rounds take no longer.
Five attackers among the roots can still sign anything.

**Tests.** `tests/protocol/test_conflicting_proposals.py`. The former expected failure had 20 workers, of which three attackers exceed `f`. Its replacement has 60, and both kinds of fork.
