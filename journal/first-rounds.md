# The first rounds and the end of a short job

## The questions for real machines

1. On 48 machines, the first five rounds of the reference task take twice as long as the others, and the end takes 2 s. That is a quarter of the time to the target. Which calls cause it?
   On one machine, 48 workers wait for cores, which hides it.
2. How fast is `gloo` with gradmesh's row sampling and lookahead? A peer must be tuned as carefully as gradmesh.
3. Does the standard fault mix still name workers that have returned?

All three need the goal's 48 machines with three cores.

## What the trace showed

Each worker logged the start and the duration of every computation. These machines were slower than those of striped-pulls.md: one run took 57 s, where the same code had taken 42 s.

| Part | Time beyond a usual round of 1.8 s | Cause |
|---|---|---|
| Round 0 | 3.1 s | It has no time limit yet, so the slowest machine's 4.3 s count. That gradient shares the cores with the write of the initial checkpoint |
| Rounds 1 to 4 | 3.4 s | An untrained model has no small residuals, so the row sampling keeps most rows. Round 4 has a calibration |
| The end | 2.4 s | A copy of the state (0.3 s), its synced write (0.8 s, and longer for the slowest of a quorum), two no-ops, and the model file |

In a usual round the median worker pushes after 0.6 s and the last one after 1.3 s. Two levels of sums, the certificate and the pull then take 0.55 s.
So the spread between machines costs more than the exchange. The slowest ones get 40% of their cores' time.

## Options that were not kept

Each is one run, unless it says otherwise. Equal code took 57, 62 and 65 s and ended at 0.0987 to 0.0990, so a gain under 10% cannot be seen in the total.

| Change | Result |
|---|---|
| The last part of a job accepts a total that is one step old, instead of only fresh ones | The last two workers no longer set the pace, which is worth about 0.3 s a round. The loss rose to 0.0991, or about 6% more rounds. In a second run a worker missed a step, and the job repeated a round. One simulated test of mutated messages also stalled, which I did not trace |
| A late worker plans fewer minibatches, and no part of the lookahead starts just before the entry is due | Together 2.03 s to 1.95 s a round, and the last push from 1.31 s to 1.25 s. That is within the noise |
| The leader hands over once a site's head has been slow for four rounds | One head became four times slower and kept its role for 15 rounds, which cost about 20 s. In the simulator, where only gradients become slow, the rule cost 2% to 7%. No real run triggered it, so its gain is unproven |
| 28 rounds of 2 fresh batches; of 3 | 0.1001; 0.0989, with one repeated round |
| 21 rounds with up to 16 batches of lookahead; 23 with 14 | 0.1001; 0.0993. The rounds grew to 2.8 s, because the pushes have more rows |

## The peer with the same sampling

`gloo` with gradmesh's row sampling and a fixed lookahead reached the target in 90 s, no sooner than with its own sampling. Its exchange takes 2.4 s or more beside the lookahead's thread, and its slowest machine reads every batch.
I did not give it a time limit or thread priorities, which would probably help it as they helped gradmesh.

## Faults

The first run under the standard mix took 196 s and named ten workers. The cut began just as two killed workers returned, so no restore was possible, and the job then extended itself to position 0 after every step, 47 times.
[An extension is now postponed](absence-wait.md) while a restore may become possible. Five later runs named nobody as missing, and took 60 to 73 s.

One of those named an honest worker as clipped, and three ended just above the target. That worker's time limit had twice cut its gradient to 1 of 16 minibatches.
The residuals of all 16 had been estimated by then, and the limit was checked before the first backward pass, which has room for about five. A gradient now has at least the minibatches of that pass.

| | Gradients with at most 2 minibatches | Mean of 16 over the minibatches used | Loss |
|---|---|---|---|
| Before, three runs | 3% to 8% | 1.7 to 2.4 | 0.0988 to 0.0992 |
| After, two runs | 0.1% | 1.2 | 0.0986 and 0.0987, nobody named |

The two runs were on a third set of machines, whose gradients took 1.5 times as long. They took 95 and 97 s, and in the second a worker started too late for it to count. So the change's cost in time is not measured.
A third run and one of `torchft` failed there, because I started each before the previous run had ended.

## Wrong guess

I expected a fixed cost in the first rounds, such as page faults or TCP's slow start. Most of it is work that the sampling saves only later, and every peer that samples has it too.
A job of 26 rounds sits where fewer rows, staler rows and more rounds all cost about the same, so no setting moved the time to the target.
