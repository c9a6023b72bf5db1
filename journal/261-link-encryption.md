# 261: Link encryption

**Problem.** Contents crossed the network in clear text, because the TLS of 012 cut bulk throughput to a third and took 23 KB per connection.

## Frames

OpenSSL's record layer copies each byte between the caller's buffer and its own, and ties a connection's 16 KiB records to one `SSL` object.
Now TLS only makes the handshake and exports two secrets. The sender encrypts from the message's buffers into the one that goes to the socket, and the
receiver decrypts in place. A frame's key and nonce depend only on the sizes of earlier frames, so large frames can later move to other threads
without a new wire version. Kernel TLS was not tried.

| Cipher | `openssl speed`, 64 KiB, two runs at a load of 70 | Encrypting and decrypting a 1 MiB frame |
| --- | --- | --- |
| AES-128-GCM, the first version | 2.0 GB/s | 1,005 µs |
| ChaCha20-Poly1305 | 2.7 to 3.4 GB/s | |
| AES-128-OCB, chosen | 4.4 to 5.2 GB/s | 378 µs |

These are for OpenSSL 3.0.19 on an AMD EPYC. OCB is not approved by FIPS.

Three alternating runs of `runtime_benchmark rpc` on an idle machine with 32 vCPUs:

| Case | Before, clear text | Before, TLS | After |
| --- | --- | --- | --- |
| Round trip, 128 B | 21 µs | 26 to 31 µs | 19 to 23 µs |
| Round trip, 64 KiB | 45 to 46 µs | 85 to 103 µs | 48 to 65 µs |
| Calls/s, 64 in flight | 885,000 to 971,000 | 219,000 to 250,000 | 545,000 to 602,000 |
| MiB/s, 1 MiB | 3,382 to 3,440 | 1,379 to 1,875 | 2,388 to 2,950 |

The same runs with 16 nodes and default settings, 3 s per case:

| Case, per second | Before, clear text | After | Change of the median |
| --- | --- | --- | --- |
| `hot-directory` | 22,024, 21,499, 20,286 | 20,620, 20,867, 18,278 | -4% |
| `end-to-end` | 5,710, 5,714, 5,637 | 5,277, 5,872, 5,714 | 0% |
| `frames` | 3,362, 3,507, 3,383 | 3,552, 3,391, 3,415 | +1% |
| Reading `frames` back | 5,041, 7,210, 7,136 | 6,691, 6,456, 6,402 | -10% |
| `stream` write, MiB | 1,095, 1,757, 1,771 | 1,507, 1,775, 1,727 | -2% |
| `stream` read, MiB | 2,376, 3,380, 3,404 | 3,148, 3,196, 3,277 | -5% |
| All nodes read one file, MiB | 2,261, 5,696, 6,342 | 4,142, 4,679, 5,706 | -18% |

A small frame costs about 1 µs on both sides together. One tag for all frames of a flush would save part of that, and was not built.

## Handshake

CPU time of both sides together, in one thread at a load of 70:

| Option | Time |
| --- | --- |
| Self-signed Ed25519 certificates on both sides, with OpenSSL's defaults; not profiled | 7.8 to 9.3 ms |
| A pre-shared key from the two nodes' X25519 keys, and an ephemeral exchange; chosen | 0.7 ms |

A node with 600 peers thus spends about 0.2 s on handshakes, which `connects_in_advance` spreads over 40 s. A local cluster connects on demand, so
a cold burst of hundreds of processes pays for all pairs at once; that was not measured. A pending handshake holds 45 KB, which is freed when it ends.

## Restarting etcd

In two removals and two additions of a controller (see 262), the slowest file creation on another node took 80 ms.
