# A postponed handover exceeds a defended term's limit

**Found by** reading the code, and confirmed in simulation.

**How it showed.** One of 20 workers needed 2.5 s for a push, and `reroute_rounds` was 2. The job repeated 15 rounds and named that worker. Without the limit, it did neither.
With the default of 60, the same job of six rounds did not reach the limit.

**Cause.** A leader postpones its handover while it awaits a transfer, and signs an idle version each second. Workers complain after `2 * (reroute_rounds + 16)` versions.
The election restarts the transfer, and loses up to 15 gradients of the optimizer's state.

**Tried.** A handover 16 versions before the limit also restarts the transfer, and named the worker in four of four jobs instead of two.
Leaving idle versions out of the count was rejected on paper: a false leader could then spend the whole budget in one term.

**Test.** `tests/protocol/test_term_limit.py` is an expected failure.
