# After a restart or a rejoin, a node overwrote a program that a peer ran

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** A file stayed open for writing across a restart or a fence. Seconds later a peer's `execve` succeeded, the writer's `ftruncate` did too, and the program died of `SIGBUS`.

**Cause.** A writable handle takes its file lock only when the node gives up the inode's lock, which keeps that request out of a publish.
A new incarnation has no inode lock to give up. The restart registered only the files that were already executable, and a rejoin none.

**Fix.** A restart registers every writable handle before it makes its reservation, and each new incarnation registers the remaining ones.
A peer can still start the program while the node is fenced. So the first change through a handle afterwards asks whether the file is running, and fails with `ETXTBSY` until it has exited.

**Rejected.** Taking a shared lock on each inode instead would revoke the peers' write locks, and needs the inode's group.

**A trap.** A restart with any saved lock waited for the reclaim of all open files, and fenced itself if that timed out. With a lock for each writer, almost every restart would have done so.
Those locks are simply taken again, so they no longer count.

**Left.** Writes that were buffered before the fence, and stores through a mapping, still reach the running program, because refusing them would drop accepted data.

**Tests.** `test_program_does_not_start_while_earlier_writer_has_it_open` and `test_rejoined_writer_does_not_change_program_that_started_during_fence`.

**Cost.** None for a publish. A restart or rejoin sends one lock request per writable handle, and its close one more. The first write afterwards takes the inode's lock in S before X.
With over 256 files open for writing, the reservation covers all file locks, so peers' lock calls wait for the restart.
