# The first rounds and the end of a short job

## The questions for real machines

1. On 48 machines, the first five rounds of the reference task take twice as long as the others, and the end takes 2 s. That is a quarter of the time to the target. Which calls cause it?
   On one machine, 48 workers wait for cores, which hides it.
2. How fast is `gloo` with gradmesh's row sampling and lookahead? A peer must be tuned as carefully as gradmesh.
3. Does the standard fault mix still name workers that have returned?

All three need the goal's 48 machines with three cores.
