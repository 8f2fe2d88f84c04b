# A warm start inherits the encoding

## Problem

The only way to start from last month's model was a factory that loads its tensors. A key's bucket is its rank among the sorted digests, or its hash modulo a size
that follows the data. One new key therefore shifted the weights of the others, without an error.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Append new keys to the vocabulary | Needs an unsorted vocabulary, and still moves the later columns' buckets |
| Fit a new encoding, and map the rows | Impossible when a vocabulary outgrows 255 keys: a digest has the hash's top bits, and a hashed bucket its low bits |
| Keep the old encoding | Exact, but no new key or column is ever learned. It is the fallback for custom models |
| Extend the old encoding, and map the rows | Chosen |

A column now has a vocabulary and a hashed range; the old forms are the cases of one hashed bucket and of no vocabulary. The range grows by an integer factor, so tiling keeps each key's weights.
A new key copies the row that the old model gave it, which makes the invariant testable: every score is unchanged. The weights on a new column's embedding stay random,
because zeros on both sides get no gradient.

For a custom model, an axis's meaning is guessed from its old and new sizes, and the guess is checked on 4,096 random rows. The first version omitted the offset of the embeddings
behind the numeric inputs. That check refused the PyTorch model, and the tests' comparison of scores caught the built-in MLP.

The transfer takes under 1 ms for 10,000 parameters and 0.4 s of processor time for 40 million.

## Factories that load tensors

Tracing file access would miss `torch.load`, NumPy files and loads at import. The check looks at behavior instead: a table that is indexed by bucket, ignores the seed, and cannot fill a larger
encoding holds stored values. A fixed seed passes the last test. Stored dense layers, and tables behind a model's own hash, are not detected.

I considered the same test for dense layers, and did not build it. Buckets exist only in this product, so a stored table of them is always wrong. Stored weights of numeric inputs can be right: priors in standard deviations,
or a network that was trained on this job's own encoding. The values do not say which scale they expect, so a refusal would hit those too. It is an expected failure.

## Results

Held-out log loss, with 270,000 old and 30,000 new rows of one distribution. The new jobs are simulated.

| Model | Old model | Cold start | Warm start | Warm start, `rounds = 100`, `learning_rate = 0.001` |
|---|---|---|---|---|
| logistic, seed 0 | 0.0972 | 0.1027 | 0.1027 | 0.0973 |
| logistic, seed 1 | 0.1063 | 0.1095 | 0.1095 | 0.1063 |
| logistic, seed 2 | 0.1134 | 0.1168 | 0.1168 | 0.1133 |
| mlp, seed 0 | 0.0895 | 0.0990 | 0.0923 | 0.0895 |
| mlp, seed 1 | 0.0983 | 0.1038 | 0.0983 | 0.0984 |
| mlp, seed 2 | 0.1019 | 0.1077 | 0.1038 | 0.1019 |

I expected the warm start to win with default settings. For logistic regression it gains nothing: the problem is convex, and the job reaches the new rows' optimum from any start.
A penalty centered on the initial model would retain the old rows and absent keys. It changes the objective, and was not tried.
