# Commands ignored a distant quorum

An independent test of the core cut off the worker next to the operator, with the others 200 ms away. `status` was inverted, and no change could be delivered. Half a second after the first answer,
the other queries were cancelled. They now continue until an answer has a quorum, and in a defended job until there are three.

The test is in `tests/client/test_queries.py`.

**Cost.** While a job has no quorum, a suspended worker delays a command by the query's timeout of 5 s.
