# A restart lost its file locks and exited with 0

**Found by** independent, model-run testing on real processes.

**How it showed.** One other storage node failed just as a node left for its restart, or the node had one file of an unavailable group open. Its mount then waited 30 s,
every lock holder got `EIO`, and `wutong node restart` exited with 0. In the first case a peer's read waited 58 s.

**Cause.** The next process takes the lock of each open file before it serves calls, and its reservation lasts 30 s. A group whose two replicas were both offline needs a merge, which waited 30 s for the failed one.
The node then fenced itself, which started that wait again. Only its log had the loss.

**Fix.**

- A merge does not wait for absent disks while the node of one of its sources has a reservation. That wait only adds a spare source, and ends anyway; a lost or unverified group still does not merge.
- A lock holder's node refuses the restart while an open file is in an unavailable group.
- If the reservation expires nevertheless, the command exits with 1 and names the locked files.

**Tests.** `RestartTest.LockOutlastsFailureOfOtherReplica`, `OpenFileInUnavailableGroupIsObstacleForLockHolder` and `LockIsLostIfReservationExpires`. On real processes, the peer's longest read fell to 3.2 s (one run).
No test runs the command's message.

**Cost.** That merge has one source fewer than it might have had 30 s later. An open file that nobody has locked can refuse a restart; [entry 2012](2012-one-departure-gate.md#not-built) has the design that avoids this.

**Wrong guess.** A short time since the node's fence would cover restarts without open files too. But ticks stop while the controllers are down, so every boot of a whole cluster would look short.
