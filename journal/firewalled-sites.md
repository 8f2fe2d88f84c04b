# Rounds on firewalled sites

## Problem

A neutral zone, a chain and an all-outbound site had only been simulated without a bandwidth limit. `benchmarks.performance.topologies` runs 24 real workers in four namespaces, where a vector takes 0.54 s on a link.
The neutral zone took 2.0 times its floor. The chain took 19 s a round, with a floor of 1.15, and the outbound site did not reach its 16th round in 100 s. All figures are single runs on 3 busy cores.

## Partial sums

A trace of the large packets showed each head sending its sum two to five times a round. An aggregator withheld a partial sum for one liveness timeout, and then sent one in every link timeout.
Each caused another one level up, and copies to the co-signers. In a term's first round it withheld none, because no subtree was proven yet. The longer rounds ended terms, so most rounds were first rounds.

| Rule | Chain, seconds a round | The first round |
|---|---|---|
| A liveness timeout | 19 | 21 |
| A start timeout, as an experiment. It lets an attacker that claims a subtree delay every round by 20 s | 3.7 to 4.9 | 15 |
| Three quarters of the leader's timeout, and every subtree counts in a first round | 3.9 to 4.4 | 35 |
| **The leader's timeout, which follows the rounds' duration, and further sums at doubling times (chosen)** | 3.7 to 5.1 | 16 |

The cost is that a child which has proven its subtree and then withholds it delays a round by a liveness timeout plus three rounds, instead of the timeout alone.

## The outbound site

Its workers cannot dial each other, so all were children of the leader. Each push then went to every co-signer too: 6 vectors on each link, and 12 back from the leader. With only the third rule above, a round took 13 s.
They are now the children of the other sites' heads, which gives 4.1 to 4.9 s. I left out the leader's site, because its link already carries the inputs of a co-signer in the outbound site.

## What remains

- A chain stores and forwards. A total could be passed on in stripes, which would save up to two of its six crossings. A sum cannot, because its receiver verifies and clips it whole.
- Two co-signers in one site each get their own copies across the link.
- An aggregator that lacks only one worker still sends a partial sum, and the complete one 0.2 s later. That is why `outbound` carries 28% more than `check` predicts.

## The prediction

`check` lists the transfers of the planned trees, and sizes each by the workers in its sum. For a sparse table, the shards' statistics have only the frequent keys, and the rare ones decide the union's size.
So it draws one round's rows from each shard. That was within 2% for Zipf keys, on the neutral zone and the chain.
