# The campaign on real mounts, and what it found

**Problem.** The simulation runs neither the kernel, nor TCP, nor etcd, nor the setup commands. `tests/campaign` checks the
promises from outside, with POSIX calls only, and shares no code with the simulation's checker.

A search for a linearization does not scale to 400,000 operations with stalls of 20 s. Contents are unique, so a read usually
names its write, and two sorted passes suffice. The check is necessary, not sufficient: a miss that two unlinks explain is
evidence for neither. Each node has its own network namespace and is set up with `init` and `join`, not `local up`; that choice
found the first two bugs.

| Finding | Cause | Outcome |
| --- | --- | --- |
| The first machine never rejoined after losing its data directory. | Its configuration names only itself, and both lists of controllers were in the lost directory. | The list is also saved beside the credentials, and the etcd supervisor learns from the map. |
| One node was cut off for 6.9 s. One second after it had rejoined, all nodes stalled, until a second fault hid the end 3.6 s later. | Inferred from the times: connections from before the partition were in TCP's backoff, with the next retransmission due at 12.6 s. The simulated network has no backoff. | A connection fails after 4 s without an acknowledgement, not 15 s. |
| `stat` of a directory that a peer had moved to another parent failed with `ESTALE`, 5 times in 388,566 operations, with no fault. | Inferred: the kernel must move its one entry for the directory, only *tries* the mount's rename lock and the old parent's lock, and retries once. | **Not fixed.** The checker counts it apart. |
| `wutong interrupted --clear` always failed. | It sent a Boolean, and the node accepts only strings. | Fixed. |
| `wutong umount` of a paused node failed after 15 s and left the mount. | It only asked the node. | After 5 s it aborts the connection. |

A node that was killed while a notification was blocked exited by itself and released its callers, so that report was not
reproduced. One operation in a passed run took 13.7 s, on another node than the one whose disk was being erased. Its record was not
kept, and the same seed did not repeat it. The duration matches the 10 s for which an evicted node may not rejoin, after the
preceding one-way partition; that is a guess. The report now names the operation.

Fixes considered for `ESTALE`: dropping the old entry by name can hit a new directory of that name and break its `getcwd`;
delaying the reply only lowers the odds; and a failed move sends the node nothing by which to recognize the retry. A complete fix
would let the proxies of `MovedDirectories` serve every request, and hand one out for every moved directory.

**A trap for tests.** A child process closes its inherited descriptors at `exec`, and each close is a `FLUSH`. A test that holds a
written file on a paused mount therefore hangs when it starts any process.
