# 012: TLS

**Problem.** The handshake authenticates a connection, but neither hides nor protects its frames.

**Choice.** TLS 1.3 with a pre-shared key derived from the cluster key, so that an operator manages
no certificates. It wraps the frame interface, so the TCP code has no TLS branches. The cost is a
copy of the ciphertext in each direction and one record per small message. Kernel TLS was not tried.

Four runs of `runtime_benchmark rpc`:

| Case | Plain | TLS |
| --- | --- | --- |
| Round trip, 128 B | 15 to 18 µs | 20 to 25 µs |
| Round trip, 64 KiB | 23 to 30 µs | 71 to 99 µs |
| Calls/s, 64 in flight | 950,000 to 1,200,000 | 190,000 to 320,000 |
| MiB/s, 1 MiB | 4,300 to 5,300 | 1,400 to 1,800 |

Encryption runs on the node's only event loop and cuts its bulk throughput to a third, so TLS is off
by default.

**What failed.** With `SSL_VERIFY_PEER` on the server too, OpenSSL refuses the pre-shared session
("session id context uninitialized"). Only the client needs it, to refuse a server with a certificate.
