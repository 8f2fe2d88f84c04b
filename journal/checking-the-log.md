# Checking the replicated log without the core's code

## Problem

The history checker may share no code with the core. An old header stated its round and position. In the new log, the ledger
derives from the headers whether an entry is a step, a restore or a discarded sum. Without that, the checker can follow neither
the cursors nor the published rounds, and nothing can replay the log independently.

## Options

| Option | Outcome |
|---|---|
| A second ledger in the checker | Not built. It would copy the repair and stopping rules, which changed several times in one hour |
| Infer each transition from the next totals | Not built. A core that always reads the first minibatch looks like one that discards every sum, so a planted bug would pass |
| Each header states the plan after its parent | Chosen. It adds five small fields, which co-signers recompute with the rest |

The checker thus trusts the claim of *what* an entry did, and checks that the cursors, the rounds and every worker's bits agree with it.

## The replay

Equal final models prove little: a worker that differs loads the certified checkpoint. So the replay compares every checkpoint that
any worker wrote on the result's log, with the optimizer's state. It finds a planted `load_state` that drops the moments. It is also the
only rule that finds a planted bias in the decoded mean, which the old fuzzer found through the weights.

## Rules that changed with the promises

- In 75 new seeds, 7 failed the old rule for weights, all with `--recovery`. The six that I traced had an
  added worker, which now trains only from its addition on. The rule now requires each provisioned worker to have come as far as without faults.
- A returned worker may be named once the repairs are as long as the longest absence.
- Halves that start apart no longer wait for each other: the half with the lowest index starts after the start timeout.

## What the port found

The first 60 seeds gave 14 failures, and none of a rule on durability, cursors, lost entries or the replay. The core refused
the votes of removed workers, let co-signers refuse a retransmitted proposal, and accused honest aggregators after a view change.
The scenarios showed that a returning worker downloaded the log 14 times, and that the first election of 200 workers sent
22,000 packets in 0.11 simulated seconds.

A wrong guess: I took five seeds with a worker twice in a push for a bug. Such a push has no vector, and only reports the duplicate.

## The bandwidth model

A connection sends one slice of 5 ms at a time, and each link serves slices in their order. That costs one event for a slice, whatever the number of
connections. Exact max-min fairness would recompute all rates at every start and end. The price is that connections share a link in proportion
to their narrowest links: one of 2 MB/s beside one of 8 MB/s gets 1.6 MB/s, not 2.
