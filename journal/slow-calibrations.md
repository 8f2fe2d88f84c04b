# A calibration took three times as long as a gradient

## How it showed

A benchmark of a round's computations found it, as a regression against 0.6.0. On 48 real machines, the median gradient took 1.0 to 1.9 s in rounds 0, 4 and 12, and 0.4 s in most others. At full size it took 1.0 to 1.3 s, instead of 0.3 s.

## Cause

The clip had begun to use the rate that the model predicts. For a module, that took a copy of all parameters, a second module, and three forward passes: one for the scores, and one for each label's loss.
On those machines the copy alone takes 0.3 to 0.5 s, because its pages are fresh. The second module then kept it.

## Fix

The zero-label pass has the logits already, and the loss function is called on those. They are now from training mode, as the gradient is that they scale.
That pass no longer samples its rows: without positives it kept two thirds of them, which cost as much as all. On one core, a calibration adds 120 ms to a gradient. It added 260 ms, and 120 ms in 0.6.0.

`tests/pytorch/test_predicted_rate.py` counts the forward passes.
