# Repeats caused repeats, until reachable workers were named

**Found by** the fuzzer: seeds 720809, 721001 and 721020, in simulation. One job repeated 113 rounds of 70, and spent its budget.

**Cause.** A round waited at most one link timeout for a worker without a path. Rerouting around a blocked dial takes longer, so
each term change caused steps without that worker, and thus the next repeat.

**Fix.** The leader [waits for a late worker](distant-workers-omitted.md), which includes one that is changing its parent. The three seeds pass.

**Test.** `test_no_step_omits_a_worker_behind_a_slow_link`, whose workers need more than a link timeout to reach a new parent.
