# A head that has become slow ends its term

## Problem

A tree is planned once for a term, and gives no children to a worker that the latest entry lists as slow. A head that became slow afterwards kept its role, and each of its site's sums and entries passed through it.
On 48 machines, one that had lost 56% of its cores was a head for 14 of 26 rounds. Its pushes took 0.4 s, where a leaf's took 0.14 s. In [an earlier run](first-rounds.md), such a head cost about 20 s.

The leader already hands over when rounds are a quarter slower than expected, and have lost a round and a link timeout that way. A head can cost less than that in every round, and so never trigger it.

## Rule

The leader of a large model hands over once one of its children has children of its own, and four entries in a row list it as slow. That is a gradient of over 1.5 times the time of three quarters of the workers.

| Choice | Reason |
|---|---|
| Four entries | A machine's speed varies from round to round, and a term's first round waits for everybody |
| Not a head that was slow when the tree was planned | The plan found no other. If a whole site is slow, every term would otherwise have four rounds |
| Only from 20 workers on | As for every other early handover |
| Only the leader's children | It knows their subtrees from its links. A slow aggregator further down stays until the term ends |

A worker states its own time, so a tampered head can end each term in which it has that role. It is then a leaf in the next one.

## Evidence

The gain has not been measured. [The first trial](first-rounds.md) dropped the rule, because no real run triggered it and it cost 2% to 7% in the simulator, where a slow worker's sums and transfers keep their speed.
Commit d74fe2d9 added it after the trace above, and [the later runs](where-the-time-goes.md#48-machines) include it without timing it alone.

`test_a_head_that_becomes_slow_ends_its_term_once` shows one handover for a slow head, which then has no children, and only one for a slow site.
