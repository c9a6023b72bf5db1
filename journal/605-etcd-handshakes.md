# etcd kept connections without a key

**Found by.** An independent test of access control.

**Symptom.** 4,000 unfinished TLS handshakes stayed open on etcd's client port, and each took memory.

**Cause.** etcd 3.4 gives them no deadline.

**Fix.** Each second, the launcher inspects its child's sockets on that port. Where etcd has written no more than a handshake needs, it shuts the socket
down after 5 s without a write, or at once beyond 2,048 such sockets. A descriptor limit would let strangers stop etcd's own log, and a proxy would
add a hop to each commit.

**Cost.** A client with a key reconnects if it pauses early in a connection. etcd does not return the memory at once: the reproduction's 533 MiB were
still resident after 60 s. Where `pidfd_getfd` is forbidden, nothing is closed.

**Test.** `tests/reproductions/commands/access_etcd_keeps_unauthenticated_connections.py`.
