# Sums are checked by the workers in them

## Problem

Only its parent checked a sum. A leader and an aggregator together dropped a site for a whole job, unnamed (tests/protocol/test_collusion.py).

## Options

| Option | Result |
|---|---|
| Workers sign a projection of their vectors a round later | Rejected on paper. The aggregator's own claim absorbs one radius, which is as long as the sum of 9 noisy totals |
| Evidence that the roots verify | Rejected on paper. It has all vectors of a site, and an attacker sends no answer, of which there is no evidence |
| **An unproved report bars both sides** | Chosen. A role is worth nothing to an honest worker, and an attacker can spend its own only once |
| A message that asks for the inputs | Rejected on paper. The aggregator would keep several rounds of inputs for a late request |
| **The request is in the vote** | Chosen. If the next entry has that vote, the aggregator had the request while it had the inputs. It also reaches every ancestor |

A request is void if the entry lacks the vote, and is repeated. So an aggregator can evade a check only by omitting the worker, which then leaves it.
A worker checks any ancestor, since a colluder can be an aggregator's only child. It blames its own parent, the only worker that it can observe.

An unanswered check bars at once, and names at the third, because a crash during a check looks the same. An attacker therefore forges 8 sums on
average before a check, and at least 5 more until it is overdue, once in a job. It used to be up to 18 in each term. No sum waits for a check any more, so a worker
that is its site's only way out can continue until it is revoked. It is named.

## Wrong guesses

- That the digests in the entry made signatures on sums unnecessary. A leader alone could then replace any site's sum, and the site would blame its aggregator.
- That a barred worker should refuse to lead. One report would stop a job with one candidate.
- That signed lengths give a tight bound. Gradients cancel, so it is about `3 * sqrt(n)` times the honest sum. It only keeps a sum of most workers finite.

## Two certified entries

From 60 members on, a leader and two co-signers can certify two entries with one index, and two halves then waited for ever. Requiring 6 of 7 signatures
would make every second absent root end a term. The digest now breaks the tie, but only after that term: within it, both could get a quorum. A worker to which the
attackers have secretly shown a child of the losing entry keeps its log, and needs a waiver.

`test_a_worker_that_alone_has_seen_a_commit_continues_after_a_fork` now shows that, as an expected failure. No tie-break repairs it: the next term's quorum may share only `f + 1` members with the one that voted, so it cannot tell which entry had a quorum.
That needs a second round of votes for each entry, as in PBFT. The worker could discard its log by itself on the evidence of the two entries, but that would only automate the loss of its published round.

[A later commit](forked-terms.md) has since fixed that.
