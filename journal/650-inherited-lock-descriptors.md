# The inheritor of a lost lock overwrote a peer's data

**Found by** an independent test of recovery.

**Symptom.** A worker inherited a `flock`, opened the locked file again and passed that second descriptor to a child. After a fence it renamed its
old copy over a peer's update. An orphaned inheritor was also missed while the locking process still ran.

**Cause.** The node counted descriptors against opens to guess which one had lost the lock. It took the child for the inheritor.

**Fix.** `DescriptorScan` duplicates a candidate's descriptor with `pidfd_getfd` and calls `F_OFD_GETLK` on it. That request names the handle, so the
answer is exact. The candidates are the known holders and the ancestors of each caller, and a lost lock is kept until its handle's RELEASE.
Closing the duplicate can wait for a stalled write, so the worker does that after it has delivered the result. Where the node may not duplicate
a descriptor, or after a restart, `kcmp` compares it with the holder's, and without a holder every descriptor of the file counts.

**Cost.** While a former holder exists, the first change of each process in each second lists the descriptors of its ancestors.

**What cannot be fixed.** A server that writes for a holder. In one execution the holder asks it, through a socket or shared memory, to replace a
file; in another it replaces that file for an unrelated render. The requests and all of `/proc` can be equal, and the second must succeed.
Stopping the holder at the rejoin is too late, because it can ask during the pause. `test_server_changes_nothing_for_former_holder` is an expected failure.

**Tests.** `tests/reproductions/file_locks/recovery_inheritor_with_reading_child_overwrites_peer.py`, `changes_inheritor_with_second_descriptor_overwrites_peer.py`, `test_descendants_of_former_holders_change_nothing`.
