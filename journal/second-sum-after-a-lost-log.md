# An aggregator without its log sent a second sum

The stored fuzzer case 930010 shows this in a simulated, defended job. Worker 25 lost its log, and then sent a second, different sum
for the same entries in round 20. The history checker also reports a sum whose clips differ from those of its inputs. The final
weights were within 2%. The cause has not been traced. The case is an expected failure in `tests/verification/test_fuzz.py`.
