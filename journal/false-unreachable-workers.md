# `status` showed healthy workers as unreachable, and dead ones as training

A test on 48 machines had an unreachable worker in 36 of 58 samples of a healthy job. A worker counted as connected only if it had voted for the newest entry, and from 20 workers on, a round need not wait for all.
After a restart of a minority, the voters of the stored entry counted, so `audit` passed with 3 of 5 workers dead.

| Option | Verdict |
|---|---|
| The voters of the last liveness timeout | A round can be longer than that timeout |
| The leader's subtree, which is smoothed at the leader | A new leader inherits the mask, so short terms could keep a dead worker for ever |
| The leader's subtree as it is, passed down the tree, and smoothed by each worker over four ticks | Chosen |

The voters of a new entry count too, so that a returned worker shows at once. My first version missed that restarted workers fetch their last entries from each other, which made those
"new". My second version required a quorum in the leader's subtree, which a worker learns only a tick after its first rounds. They now count once this process has voted for an entry.

In simulated jobs of 40 and 42 workers, with rounds of 0.01 s to 3 s, gradient times that vary by up to 90%, and with and without four slow workers, none of 1,000 samples of any of eight jobs had an unreachable worker.

A job without rows blamed the processors, and now has the wait reason `rows`. A worker whose quality figures were withdrawn sent no report, so the others kept the old one.
The tests are in `tests/protocol/test_reported_state.py` and `test_empty_shards.py`.

**Cost.** A state message has one more bit for each worker, and a killed worker shows up to half a liveness timeout later.
