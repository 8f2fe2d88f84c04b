# An aggregator omitted workers in the last steps

All figures are from the simulator: the weight test with 26 workers in three sites, terms of 20 rounds, and one aggregator that drops the pushes of two workers.

## Problem

An expected failure said that three omitted rounds name a worker in a short job. They did not: that test failed only because the job repaired the absence, which adds rounds.
A sweep over job lengths found the real fault. If the aggregator's term had only the last one to three steps, the two workers ended with weights of 0.73 to 0.9.

After the last step, the job waits for the workers that have just left. But a worker counts omissions in entries, and no entry arrives during that wait. So it stayed with its parent until the job gave up.

## Fix

| Change | Jobs of 22, 24, 25 and 26 rounds that named a worker |
|---|---|
| None | 4 |
| A worker for which the next round waits leaves its parent after one omission | 3 |
| That, and it leaves any later parent whose path leads through the first one | 0, of the three that were repeated on the final code |

The planned substitute of a site's head is a child of that head. It leaves a head that has failed, but has no reason to leave one that omits somebody else.
So the worker's pushes reached the same attacker, which then dropped the substitute's too. In a job of 64 rounds, that omitted one worker for nine rounds in a term instead of three.

## Rejected on paper

- Leaving after one omission in every round. A late push looks the same, so every slow worker would soon push to the leader.
- Avoiding the paths through every suspected parent. After a head's failure, its substitute still announces the old path for a moment, so the whole site would push across sites.

## What remains

A leader can omit a worker from the last round too, which names that worker. The manual lists that among the things that attackers can still do.
