# Growth measured against an outdated model

## How it showed

The fuzzer's seeds 720161, 720627, 720929 and 720973 clipped honest workers to between 0.83 and 0.97, without any attack.

## Cause

A push's growth is its product with the model of the latest calibration, but its limit comes from the current loss. In a job
of 30 rounds that calibration is in round 12, where the model still oscillates at five times its final size.

## Fix

In each step, the roots compare the calibration's copy with the model. If the distance exceeds a quarter of the model's norm,
the version carries the calibration again, with a new copy. That also covers a model that has been rolled back.

Encoding the model of every version passed the same seeds. But a parent checks late sums at their own version, so it
would have to retain eight copies.

## Cost

The roots make four more passes over the model in each round. A version with a new copy is 2 bytes longer for each parameter.

## Tests

`tests/protocol/test_clip_calibration.py` has the rule and seed 720627. The other three seeds passed too.
