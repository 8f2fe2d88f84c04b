# PyTorch on spanning trees

## Problem

On trees a worker only computes gradients, and one leader steps. The leader changes every term, and its step
runs on another thread than its own module. Users still expect the result of `DistributedDataParallel` from
a script that edits `param_groups`, skips batches or has BatchNorm. On gossip, four such scripts failed: an
added group converged to the wrong point, a skipped batch repeated forever, a `-inf` mask stopped the job, and
`safetensors` refused the trained module.

## Where a leader gets its hyperparameters

| Option | Verdict |
| --- | --- |
| Step the user's own optimizer | Not built: it races with the backward pass, and a validation pass would stall the job |
| Average them through the gradient | Not built: 16 bits cannot carry `beta2 = 0.999`, repeated totals bring old rates, and a peer could set the rate |
| Step copies, with the edits of the leader's own loop | Chosen |

The copy has its own scheduler, so a slow leader uses the rate of the round that it steps. Only the items that
the loop has ever set come from the loop. Two leaders have no such record. A restarted one waits for its first
`step`, because it would otherwise use the rate of round 0. One with an empty loader never runs the loop's body.
One extra value of the gradient tells it that most workers edit their groups, and it then raises an error.

Optimizer state is keyed by the tensor's index in the layout, not by its index in the groups, so it survives a
leader that has not added a group yet.

Largest difference from plain PyTorch after 14 rounds of AdamW on two workers, with a new leader every 3 rounds:

| Script | 16-bit shares | 64-bit shares |
| --- | --- | --- |
| Plain, accumulation, validation and saving | 1.6e-6 | 0 |
| Clipping each minibatch; clipping the mean | 1.6e-6; 3.9e-6 | 0 |
| float16 with `GradScaler` | 7.9e-7 | 0 |
| Edited rate and weight decay | 7.0e-6 | 0 |
| A parameter that only one worker uses | 1.2e-5 | 0 |
| Unfreezing and freezing | 3.4e-5 | 0 |
| Added group | 1.6e-4 | 0 |

`clip_grad_norm_` in the loop sees one worker's gradient, but under DDP it sees the mean. The wrapper cannot undo
it, because a clip, a loss scale and a division by a token count all look like one factor. `max_gradient_norm`
clips the mean.

## Buffers

A buffer's "gradient" is its change in the round, divided by `1 + |value|` and limited to 4. The alternatives were
rejected by reasoning, not measured:

- The plain change or the new value exceeds a share's range for the variance of an unscaled amount.
- `asinh(value)` in the vector changes constant buffers in their last bits, and the model file's meaning.
- Without the limit, a slow worker's first change of 1e7 would be multiplied by the grown value in the next round.

That was not enough. With a column of deviation 1e6, the job ended as diverged in round 7, because the *step* exceeded
a share's range. A shared exponent would also dither a variance near zero below zero. A version now carries the
nonzero steps of buffers as float32, for 8 bytes each.

## Copies instead of views

Gossip pointed the module's tensors at the worker's vector. A version is immutable and shared between threads, so
the module now keeps its own tensors and each round copies into them. That also keeps `channels_last` strides, and
lets `safetensors` save at any time. On CUDA it should keep the alignment that cuDNN needs.

## Wrong guesses

- The engine asks for a gradient at the last version too. The loop then saw `round == rounds`, and one that ran
  `while optimizer.round < rounds` left before the job was final. The wrapper now answers that request with zeros.
- Seeding each epoch did not make it repeatable with `persistent_workers`: only the first iterator draws the workers'
  seed before the sampler's.
- Gossip first refused an added group. In 5 of about 65 runs on two workers, one exited with that error and the other
  kept waiting. Tracking the group takes less code than refusing it.

## Results

Four processes ran 1,500 rounds of the weight test with Adam, an edited rate, a group added in round 300, a skipped
batch and BatchNorm on columns of variance 1e10 and 0.01. Six runs had 93 SIGKILLs of one, two or all workers. In each,
all workers ended with the same bytes, every weight was within 2.1e-6 of equal, and both variances were within 1.3%.

The 40M example on four workers, 80 rounds of 16 minibatches of 256 rows, one run each. The load average was above 100
on 32 cores, so the times are upper bounds. At a load of 44, a longer run of the first row had rounds of 1.04 s.

| Optimizer | Held-out loss | Round: median, slowest | Gradient | Step | Sent by all, median round | Peak of each worker |
| --- | --- | --- | --- | --- | --- | --- |
| Built-in, default settings | 0.0876 | 1.32 s, 2.91 s | 0.34 s | 0.07 s | 76 MB | 1.9 to 2.6 GiB |
| Fused AdamW, rate 0.01, times 16 for the table | 0.0886 | 1.26 s, 2.30 s | 0.29 s | 0.08 s | 76 MB | 2.0 to 3.0 GiB |

The example therefore uses the default. About 0.9 s of a round is outside the gradient and the optimizer.
