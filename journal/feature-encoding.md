# One feature encoding from per-site statistics

## Problem

All workers must map a row to the same inputs, or they train different objectives while every
audit passes. Rows cannot leave their sites, so the encoding has to follow from small summaries
that merge. The defaults must also handle unscaled amounts, nulls and keys without tuning.

## What each choice gains

Central logistic regression (scikit-learn, L2 1e-4, equal worker weights) on three generated data
sets: 8 workers, 200,000 rows, seeds 11, 12 and 13. No threshold was tuned on them, but the same
author wrote the generator and the encoding, and the generator's amounts are log-normal, which
favors the logarithm. Each row changes one thing.

| Encoding | Held-out loss | Change |
|---|---|---|
| Default (2,131 buckets) | 0.11072, 0.11131, 0.09835 | |
| No `asinh` for heavy tails | 0.11460, 0.11443, 0.10746 | +3.5%, +2.8%, +9.3% |
| Each worker scales by its own statistics | 0.11143, 0.11226, 0.09935 | +0.6%, +0.9%, +1.0% |
| No timestamp phases | 0.11164, 0.11223, 0.09911 | +0.8%, +0.8%, +0.8% |
| No null indicators | 0.11099, 0.11159, 0.09878 | +0.2%, +0.3%, +0.4% |
| Small columns hashed too (2,332 buckets) | 0.11098, 0.11153, 0.09861 | +0.2%, +0.2%, +0.3% |
| 1 bucket for each key (586) | 0.11084, 0.11147, 0.09847 | +0.1%, +0.1%, +0.1% |
| 16 buckets for each key (8,311) | 0.11066, 0.11088, 0.09834 | -0.1%, -0.4%, 0.0% |

The standard error of these paired differences is 0.02% to 0.15% of the loss, and up to 0.42% for
the `asinh` row, so the 100,000-row holdout resolves a 1% difference between similar models. An MLP
on the numeric inputs and the logistic model's key effects reached 0.10153, 0.10334 and 0.09259:
the generator's non-linear signal is worth at least 6% to 8%.

## Decisions

**Heavy tails.** The scale of the transform depends on all sites, so a site cannot compute the
moments of the transformed values in its only pass. A second pass over 2 TB is expensive. Sites
therefore send a histogram with fixed quarter-octave bins, which gives the kurtosis, a quantile and
the transformed moments. The histogram cannot resolve a column such as 1e9 ± 1, so exact moments
are merged too, and are used unless the column is heavy-tailed. Minima and maxima are left out
because they are values of single rows; clipping at ±10 bounds the inputs instead.

**Key counts.** HyperLogLog would give only a count. The 256 smallest key digests give a count
within about 6%, and for a column with fewer keys they are its whole vocabulary, so its buckets do
not collide. With four keys hashed into 16 buckets, some pair collides a third of the time. Digests
have 24 bits, since a 64-bit hash of a card number can be inverted by enumeration.

**CSV types.** Arrow's streaming reader infers types from the first block, and reads a column with
one `1,5` as strings, which would then be hashed without an error. All fields are therefore read as
strings and classified. The vote is over distinct values, not rows: a column with 100 `unknown` and
two amounts is rejected, where a vote by rows would hash it. The cost is speed. CPU seconds for
500,000 rows, three alternating runs on a loaded machine:

| Version | Statistics | Encoding |
|---|---|---|
| Regular expressions on every value | 2.73, 3.29, 3.57 | 1.19, 1.23, 1.48 |
| Cast numbers first, testing a prefix; normalize only distinct values | 1.54, 2.11, 2.33 | 0.65, 0.94, 1.09 |
| Also cast timestamps first | 1.61, 1.63, 1.71 | 0.63, 0.66, 0.68 |

The last step's gain is within the noise of these runs.

## What failed

- Of 80 automatically rewritten forms of one CSV file, six changed the result without a message.
  Three were Unicode spellings of one key, now normalized with NFKD. The other three are correct or
  undetectable: a different key, an added column, and dates saved as serial numbers, which are read
  as numbers. Nineteen were rejected with a message.
- Arrow accepts an unclosed quote in the last column and returns the rest of the file as one value.
  That dropped rows silently, and is now an error.
- I guessed that the generator's 1.9 s went into sampling. 1.4 s of it was `take(mode="wrap")`,
  whose time grows with the size of the index. A modulo replaced it.
- I expected collisions in the large key column to matter most. With Zipf keys they cost about as
  little as collisions in the small columns; the tail transform matters ten times more.
