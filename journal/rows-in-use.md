# Vectors with only the rows in use

## The problem

A push of the reference task uses 1% of its table's rows, but was a dense vector of 80 MB whose zeros only the transport removed. Each sum went through a
320 MB array of integers, once for each input.

## Options

| Format | For | Against |
|---|---|---|
| A list of nonzero blocks of the flat vector | The core needs no layout | A row that is not aligned spans two blocks, a rare row shares its exponent with a frequent one, and a row in use with a zero gradient is lost, which `SparseAdam` notices |
| A bitmap for each table | Simple | 300 KB in a push whose rows have 230 KB |
| **Gaps between row indexes, one byte each, and an exponent a row** | 1.0 to 1.1 bytes a row at every density. The dense part is the same format with 64 values a block | The tables must be known from shapes |

The sum is one native pass over all inputs, which keeps a row in registers. A row that only one input has is copied, so most rows are rounded once and
not three times. That needed the smallest exponent that fits: the former rule changed an encoded block when it was encoded again.

I kept the checksum of the rounding errors, computed from the exact integer sum. Subtracting the output's checksum from the inputs' would be faster, but
would make the audit's equation true whatever the kernel computes.

One offset for all values of a round made every value of a 4-bit row err in the same direction. Each value now has its own.

## Figures

Three busy cores with AVX-512, the best of three calls. The table has 2.4M rows of 16 values, and the dense part 1.5M.

| Operation | Time |
|---|---|
| Encode a push of 28,000 rows | 3 ms |
| Sum 8 pushes, 143,000 rows | 23 ms, and 12 ms with threads from 2^20 values on and cached indexes |
| Sum 6 such sums, 606,000 rows | 60 ms, and 38 ms |
| Decode that total | 12 ms |
| Dense 40M in 8 bits: encode, checksum, sum of 8, decode | 24, 9, 65 and 14 ms |

Half of the total's time is the union of the indexes in NumPy. A native merge would save about 15 ms of a round of 800.

In lockstep training of the reduced task, 30 rounds ended at 0.1366, at 0.1365 with 8-bit dense values, and at 0.1365 with 4-bit rows. The noise is 0.0001.
Sending only the largest 30% of a sum's rows was free too, and the largest 10% cost 10% more rounds. I did not build that: the dense part is already half of a total's bytes
with row sampling, and the remainder would be state that a failover loses.
