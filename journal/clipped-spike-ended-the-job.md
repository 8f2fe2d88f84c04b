# A gradient that the program clips ended the job

A review of the manual's limits listed this. A value above 3.4e10 was a divergence also with `max_gradient_norm`, whose purpose is to survive such a gradient.

The worker now scales its own gradient down to half of that limit. It still exceeds the others' by many orders of magnitude, so the clipped mean is PyTorch's, unless two workers have such a value in one round.

Without a clip, I found no right answer. Skipping or scaling the gradient changes the objective silently, and a wider total loses its checksums, as large-gradients-were-skipped.md shows. So that case stays an error.

Test: `test_one_very_large_gradient_is_clipped`.
