# Lost messages delayed the convergence of a short job

**Found by** the fuzzer, in simulation: seeds 1003289, 1003424, 1003559, 1003592, 1004345 and 1004375.

**How it showed.** Jobs of 45 or 70 rounds with `adam` or `momentum` ended 2.3% to 3.1% off the optimum, against 0.8% to 1.9% without faults. All workers had equal weights.

**Cause.** A reused total delays the gradient, which excites the oscillation of these optimizers. A momentum of 0.9 damps it by 5% a round, so the 32 rounds
of the last part, which reuse no total, left a fifth of it.

**Fix.** Unless the optimizer is `sgd` or the default one, whose momentum falls to 0, the last 128 rounds reuse no total. They leave 0.1%.

**Cost.** Those rounds wait for the slowest worker.

**Limit.** A momentum well above 0.9 needs more rounds. Such a job also converges slowly without a fault.

**Tests.** The stored case `1003424`, and `test_lost_messages_do_not_delay_an_oscillating_optimizer`.
