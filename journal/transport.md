# The transport

## Problem

Links are one-way and change all the time, frames range from a few bytes to 200 MB, and 1,000
workers may share a machine. Memory and descriptors must stay flat, and a refused connection must
say why.

All figures are from loopback with CPython 3.11.7, OpenSSL 3.0.19 and uvloop 0.24, on a machine with
a load average of 20 to 25 on 32 cores. No real network was measured.

## TLS: the event loop's, or `ssl.MemoryBIO`

The event loop shows a TLS socket to its protocol only after a successful handshake. Sockets in a
handshake could then not be counted or closed. Driving `ssl.SSLObject` directly takes about 50 lines
and also lets the listener send the alert that explains a refusal.

One exchange is a payload and an 8-byte reply, with both ends in one process. Cells are CPU time of
both ends, three alternating runs. The baseline is uvloop's TLS with the same frame parser and one
`write` for each frame.

| | 4 KB, us | 100 KB, us | 40 MB, ms | 200 MB, s | Peak RSS, MiB |
|---|---|---|---|---|---|
| uvloop TLS, one write | 93, 102, 96 | 252, 267, 254 | 201, 218, 215 | 2.1, 1.2, 2.7 | 825-830 |
| **MemoryBIO, 256 KiB slices (chosen)** | 42, 43, 44 | 155, 206, 185 | 97, 121, 115 | 0.56, 0.55, 0.56 | 421 |

The first two columns fit one slice, so they show the TLS layer by itself. The last three mix it
with the gain of slicing; a sliced uvloop baseline was not run. The peak of 421 MiB is the sender's
payload, the receiver's copy and the interpreter.

Wrong guess: I expected a large saving in memory for each connection. After one 20 KB frame it is
57 KiB against 69 KiB for each end. A handshake costs 10 ms of CPU for both ends either way. Session
resumption was not built, because it would skip the check of a certificate's expiry.

## TLS: `ssl`, or pyOpenSSL

Dense 40M rounds move about 100 MB each way through every worker, and a start of 1,000 workers has thousands of handshakes. `benchmarks.performance.transport_cost` has that pattern.
Figures are CPU time of both ends on 3 cores, with a load average of 30 to 50 on the machine, from alternating runs.

| | Handshake, ms | 300 B and its reply, us | 1 MB messages, s/GB | MB/s each way beside a thread that holds the GIL |
|---|---|---|---|---|
| `ssl`, with the system's OpenSSL 3.0 | 11.5 to 16.9 | 48 to 63 | 2.2 to 2.8 | 47 |
| **pyOpenSSL, with the OpenSSL 4.1 in `cryptography` (chosen)** | 4.6 to 6.1 | 62 to 82 | 1.9 to 2.4 | 67 to 76 |
| The same through its private bindings, with one buffer for each read | 4.6 to 6.5 | 60 to 75 | 1.8 to 2.2 | 83 |

A handshake's saving pays for about 1,000 small messages. A connection that lasts longer than that costs a few percent more in a small job, where the protocol's own time for a message is far larger.
The private bindings gain 10%, which is not worth a dependency on them. pyOpenSSL also lets the dialer read a certificate that it has rejected, and loads a key from memory.

Wrong guess: that the cipher was the cost. The new build has AES-GCM at 0.1 s/GB for each end instead of 0.45, and it is now 9% of a profile. Copies are 25%, the interpreter 28% and the kernel 23%.
There are 11 copies in the process, 8 of them inside OpenSSL's memory buffers and their Python wrapper. Encrypting 16 to 256 KiB at a time made no difference, and neither did one slice for each iteration of the loop instead of four.
`AESGCM.encrypt_into` takes 0.23 s/GB on records of 16 KiB, against 0.4 to 0.5 for each end here. So a record layer of our own would approach 1.2 s/GB, and save 0.08 s of one core in such a round. I did not build it:
one event loop already moves 430 to 490 MB/s each way beside a PyTorch thread, which is over three times a link of 1 Gbit/s.

A control message overtakes only what is still in the sender's process. With saturated event loops it took a median of 20 to 30 ms, and at most 150, behind the bytes in the receiver's socket buffers.

## Frames

The parser collects a frame in a `BytesIO`, whose `getvalue` does not copy. Joining a list of chunks
would hold the frame twice. Nothing is allocated from an announced length, and the limit is 4 KiB
until the greetings have been exchanged. A test parses a 278 MB frame in a 512 MiB address space.

A connection queues at most twice `max_frame_bytes` plus 1 MiB, as references to the caller's
payloads, and drops whole frames beyond that.

## Refusals

The listener answers a mismatched greeting with its own before it closes, so both sides report both
values. A certificate that TLS rejects is not exposed by the `ssl` module. Options for naming it:

- a plaintext banner before TLS: the port would no longer speak standard TLS;
- `SSLObject._sslobj.get_unverified_chain`: private in Python 3.11;
- a second, unverified connection that only reads the certificate, which was used until pyOpenSSL made it unnecessary.

The listener does not report a failed TLS handshake: it has no authenticated peer to name, and port
scanners would fill its log. The dialer reports it.

## Descriptors

Three least-recently-used pools take fixed shares of `RLIMIT_NOFILE`: dialed (1/4, at most 256),
accepted (3/8), and handshaking or control (1/4, at most 1,024). Clients that never authenticate
cannot displace a data connection.

- 3,000 reroutes over 80 peers in one process with a limit of 256 and the garbage collector
  disabled: 225 descriptors from reroute 750 on (both ends, and 81 listeners), and RSS grew from
  48,896 to 49,052 KiB.
- I feared that evicting handshakes would livelock under a burst. 900 dialers in four processes
  against one listener all got through: in 4.2 s with 122 retries at a pool size of 64, and in 3.0 s
  with none at 1,024 (one run each).
- A worker that sends to more peers at once than its dialed pool holds evicts connections that have
  not delivered yet. The protocol must not broadcast.

Raising a connection's stored error made a reference cycle through the traceback, so a copy is
raised. My first copy lost the error's class, and an oversized frame went unreported; a test caught it.

## Dead peers

Keepalive and `TCP_USER_TIMEOUT` end a connection after 10 s without an acknowledgement. With a
socket filter that dropped every packet at the listener, the dialer reported the failure after
10.2 s when idle and 10.3 s with data in flight, and its next request succeeded. A suspended process
whose buffers are not full still acknowledges, and only the protocol's timeouts notice it.

The redial delay is a constant 0.1 s: a refused TCP connection is cheap, and a dial happens only
when there is a request. Requests made during the delay are queued. A listener that restarted just
after a failed dial answered within 0.102 to 0.117 s (20 restarts).
