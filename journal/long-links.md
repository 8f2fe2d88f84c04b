# Large messages on long, lossy links

## Problem

A round of a large model sends 2 to 40 MB between sites that are 50 ms and 1 Gbit/s apart, with 2% packet loss under faults. `benchmarks.performance.transport`
times one message and its reply. The floors are 66, 106 and 370 ms for 2, 7 and 40 MB. Each figure is the mean of one run, in milliseconds. The first two rows are from a loaded machine.

| Change | Condition | Before | After |
|---|---|---|---|
| Select BBR for each socket | 2% loss, and Reno as the system's default | 261, 911 and 5,251 | 123, 154 and 655 |
| A minimum retransmission timeout of 20 ms, and delayed acknowledgments of 10 ms | 2% loss, the slowest of 100 | 666 for a control message, 518 for 2 MB | 190 and 328 |
| A switch interval of 0.1 ms in jobs with large vectors | A thread that holds the GIL | 727 for 2 MB | 94. With 1 ms it was 226 |
| Encrypt at most 1 MiB in one iteration of the loop | The same thread, and a control message after 40 MB | 536 | 73 |
| Copy one vector over the next term's new links | 30 workers, 1.6 million parameters, a term of 3 rounds | 1.25 times the fault-free time | 1.12 |
| Raise a new socket's receive buffer with `SO_RCVLOWAT` | The first 2.5 MB on a connection: without loss, with 2%, and with an MTU of 9,000 | 512, 580 and 517 | 389, 442 and 461 |

The row of the copy is one pair of runs, so it is weak evidence. The transport benchmark supports it: the first 2 MB on a connection take 488 ms, of which about 170 are handshakes, and later ones 78.
It costs one more round's traffic between sites in each term.

## The GIL

OpenSSL returns after each record of 16 KB, and the `ssl` module releases the GIL around each call. A busy thread then keeps it for 5 ms, which gives 3 MB a second.
A thread for each socket has the same problem. Kernel TLS is not available through `ssl` in Python 3.11, and a record layer of our own is not worth its risk.
The short interval also applies to the user's threads, so small jobs do not get it.

My first measurement, on a loaded machine, showed hardly any gain from the interval. The busy thread there often had no processor, and so could not take the GIL.

## Not built

- Parallel connections. One BBR connection is within 8% of the floor for 7 and 40 MB. With loss, the excess is about one round trip for a retransmission, which more connections would not remove.
- `SO_SNDBUF` and `SO_RCVBUF`. They turn the kernel's tuning off, and `wmem_max` and `rmem_max` cap them. The manual names the settings instead.
- Fewer copies. Sending costs 1.4 ms of CPU for each MB, and the link takes 8.

The emulated link has an MTU of 60,000. Slow start and loss will cost more at 1,500, which was not measured.
