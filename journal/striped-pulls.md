# Striped pulls

## The questions for real machines

One machine cannot hold more than about 30 workers of the reference task, and on shared cores the wait for a core hides everything else.

1. What does a round cost with the 150 workers of one site, and which role limits it? The smallest cluster is 150 machines with one core.
2. What do stripes gain in a dense 40M round, and at the target loss? That needs the goal's 48 machines with three cores.
3. Once a site's round is short enough: does the whole workload keep its promises? That needs 900 machines with one core.
