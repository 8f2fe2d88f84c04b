# Leaders exited at the handover of a large optimizer state

Four independent tests found this: of the protocol, the runtime, the PyTorch adapter and large jobs. With a matrix of
32,768 by 4, each leader exited at the end of its term with "The payload has 17318099 bytes", until no quorum was left.
A user's Shampoo on `nn.Linear(2048, 16)` did the same. `check` accepted the job.

## Cause

The message limit assumed 48 bytes a parameter, and nothing held an optimizer to that. SOAP keeps two matrices of 128 by 128
for a tile of 128 by `k`, which is `512 / k` bytes a parameter.

## Fix

- The state has its own limit, with 64 MiB to spare for small models. The message limit adds the vectors that can accompany it.
- If a model's tiles would exceed that limit, SOAP leaves the long side of each narrow tile unrotated. Its state then has at
  most 13 values a parameter, for any shapes.
- A larger state, which takes a user's optimizer or over 100 million parameters, is an `InputError` with both sizes. `check` finds it
  by one trial step of a user's optimizer. A job measures the state after its first step, and at each handover.

Leaving every narrow tile one-sided would be simpler. In lockstep simulations of an MLP with 256 units on four public sets, 256 rounds and two
seeds, that raised the held-out loss by 0.15% to 1.3%. So a model whose state fits keeps both rotations.

The largest message grew from 48 bytes a parameter plus 8 MiB to 68 plus 72 MiB.

`tests/optimizers/test_state_size.py` shows the bug.
