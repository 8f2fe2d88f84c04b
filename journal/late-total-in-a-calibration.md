# A late total advances the data position in a calibration round

**Found by** a review of this journal, which suspected lost rows, since that round takes no step.

It happens. In five simulations of 20 workers, only the one with a latency of 40 ms showed it: three totals, in two of its four calibrations.

By our reading of the code, the rows are not lost. Only a defended job calibrates, and there a total is a moving average that retains all rows before
the data position. The next total thus contains them. The average is a single round only at the end of a job, which waits for fresh totals.
We did not measure their weight. The code is unchanged.
