# A slow DNS failure ended every worker that dialed the name

**Found by** an independent test of the runtime. With one peer down and a name server that did not answer, the other workers
exited with `socket.gaierror` after 11 s.

**Cause.** The dial's timeout did not cancel uvloop's lookup. Its later error reached the loop's exception handler, which ends the worker.

**Tried.** Awaiting `loop.getaddrinfo` removed the exit, but four such names filled libuv's thread pool and stalled a quorum.

**Fix.** Each host has at most one lookup in progress, on a daemon thread of its own, and dials share it. The host's addresses are
then tried in turn, each with a part of the timeout. Before, a first address that did not answer used all of it.

**Cost.** One short-lived thread for each dial of a host name.

**Test.** `tests/transport/test_host_names.py`.
