# A validation did not wait for a distant site

`test_a_validation_of_eight_seconds_is_compared_in_a_defended_job` failed after a change that only added a field to the workers' state messages, and so moved some packets in time.
The test was right. The leader waited for a long validation only at workers that were not slow, and with rounds of 50 ms, all 15 workers of the other site answered later than twice the median.
Whether they counted as slow had depended on the timing.

The leader now waits for every connected worker that was in the previous entry and is not lagging.
