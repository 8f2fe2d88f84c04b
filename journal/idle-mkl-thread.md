# A worker with three threads multiplied on two

## How it showed

`benchmarks.peers.round_costs reference` took only 1.6 times less time on three cores than on one, although matrix products are 90% of a gradient.
In a trace of 48 three-core machines, a worker's process used 2.1 s of CPU in a round of 2.0 s.

## Cause

On AMD processors, the MKL inside PyTorch divides a product between an even number of threads. The CPU time of each thread, for 60 products of 1,024 by 1,024 values:

| Threads | Default | With one stripe |
|---|---|---|
| 3 | 1.4 s on two | 1.0 s on three |
| 5 | On four | On five |
| 7 | On six | Not run |
| 6, 12 and 24 | On all | |

## Options

| Option | GFLOP/s on three cores of a busy machine | Verdict |
|---|---|---|
| The default | 88 to 95 | |
| `MKL_DYNAMIC=FALSE` | As the default | |
| oneDNN or OpenBLAS for `nn.Linear` | 122 to 154 | It needs an autograd function of our own in the user's module. On one core they are only 0% to 20% faster than MKL |
| `MKL_NUM_STRIPES=1` | 148 to 152 | MKL reads it when PyTorch is imported, which a program may do first |
| **The same setting, through MKL's function** | | PyTorch exports it only under an internal name, so a test fails if a release drops that |

`limit_threads` sets it for odd counts. The peers of the benchmark get it too. A program's own training loop sets its own threads, and is unchanged.

## Wrong guess

I first blamed MKL's kernel for AMD, which seemed to reach 55 GFLOP/s against OpenBLAS's 78 on one core. Interleaved runs showed that most of that gap was the machine's noise.

The test is `tests/pytorch/test_thread_count.py`.
