# The statistics ignored row weights

**Found by** independent tests of the tutorial, the reports and the defence, all with the manual's recipe: keep one in 50 negatives, with the weight 50.

**How it showed.** The default `l2` was 25 to 120 times that of the whole data, and the initial bias was that of the sample. The clip gave a site that
samples the allowance of a 33% hotspot, and clipped an honest hotspot to 0.28 when all sites sampled.

**Cause.** A shard's statistics had only the sum of its weights. The label rate and the effective row count came from the counts of rows, while gradients are weighted.

**Fix.** The statistics have the sums of the weights and of their squares for each label. They give the weighted rate, and the factor by which weights multiply the variance of
a gradient (`Member.row_weight`). The latter is about 1/50 for the recipe, and `exp(sigma**2)` for log-normal amounts. The effective row count, the default `local_steps`, the validation sample and its tolerance use it.

Kish's `sum(w)**2 / sum(w**2)` is the usual effective count, and wrong here: it is about the sample's size, although nearly all of the variance comes from the positives, which are all kept.
My first formula pooled the variances of all shards. It doubled `l2` if only one site sampled, because the small shard then set the job's label variance.

With two million rows, the sampled logistic job has 0.3% more loss than the whole one, and the MLP is 0.1% above the true rates, as the whole one is.

**Cost.** A statistics file of 0.6.0 with weights still provisions, with its unweighted rate and a warning. Key frequencies and feature moments stay unweighted.

**A leak on the way.** A column that is 0 in all rows but one gave that value as its mean times its count. The file now has such a column's moments from its histogram, and the weights of a label with under 10 rows to two digits.

**Tests:** `tests/provisioning/test_weighted_statistics.py`.
