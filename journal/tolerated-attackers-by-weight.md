# `check` counted attackers that the objective cannot tolerate

## How it showed

A review of the defence found that `check` reported one tolerated attacker for 20 members, also if 18 of them had empty shards.

## Cause

It divided the number of members by 20. But an attacker chooses its own rows, so its influence is at least its weight in the objective.
With two shards, no rule can tell which of them is true.

## Fix

`check` reports how many of the heaviest shards have at most 5% of the weight, and at most `f`. Quorums and co-signers are unchanged.

## Test

`test_tolerated_attackers_have_at_most_5_percent_of_the_weight` in `tests/provisioning/test_layout.py`.
