# Commands ignored a distant quorum, and a slow link lost its checkpoint

An independent test of the core cut off the worker next to the operator, with the others 200 ms away. `status` was inverted, and no change could be delivered. Half a second after the first answer,
the other queries were cancelled. They now continue until an answer has a quorum, and in a defended job until there are three.

A test of the operator's tools could not export over 10 Mbit/s. A worker keeps a checkpoint for one liveness timeout after a request, and a stripe took longer. A longer time at the worker would only move
that limit, and keep files for peers too. The command now sends empty requests at a fixed interval, without waiting for their replies.

The tests are in `tests/client/test_queries.py`.

**Cost.** While a job has no quorum, a suspended worker delays a command by the query's timeout of 5 s.
