# With the defence, slow workers change an oscillating job's result

**Found by** the fuzzer, in simulation: seed 1007001.

**How it showed.** A job of 22 workers with `adam` and 30 rounds ends 16.7% off the optimum without faults. With six workers at a twentieth of the speed, it ended 22.2% off.
All weights were equal. Without that one fault, the result is the fault-free one.

**Cause,** from reading the code. A worker averages over a number of minibatches, so that a slow one is not clipped for its noise. With one minibatch a round instead of
eight, that average spans eight times the rounds, and the roots invert only the typical one. The delay changes the phase of Adam's oscillation.

**Open.** `tracking.smoothing = 0` gave 22.3%, because the average still covers a full round's minibatches. Averaging over rounds passes this seed, but the clip then cuts
honest slow workers. In a simulation of 20 equal shards with 80 rounds of 32 minibatches, a worker at 3% of the speed kept a weight of 0.968 instead of 1.000, and 0.996 with 8 minibatches.
Requiring all minibatches was rejected on paper: it would slow the last 128 rounds by the worker's factor, and leave out a worker that delivers one minibatch in time but not 64.

**Test.** The stored cases `1007001` and `1100888`, in which seven workers had one minibatch too few in the first rounds, are expected failures in `tests/verification/test_fuzz.py`.
