# A fence dropped the writes of processes without a lock

**Found by** a stress test. Beside an unrelated `flock`, a job that exited during a pause ended with status 0 and no file. In a link cut, one process's `mkstemp` and `rename` made the fence drop another's frame.

**Cause.** The fence dropped each file that it could not prove unrelated, and an exiting thread had no ancestors. It also dropped each file whose commit had stalled during a release, and all writes to a locked file, even under a reader's shared lock.

**Fix.** A drop needs evidence. `FileWriters` records the process of each change from its request. A fence drops a file only if a holder or its descendant can write it, and no other process has uncommitted writes in it.
A lock name causes no drop: its removal waits for the creator's and remover's files instead. The rename of a regular file commits only those. The drop of a recent holder's writes is gone, because each release has committed or marked them.

| Rejected | Why |
| --- | --- |
| Only reading an exiting thread's ancestors | A reaped writer would still count as a holder. |
| Reading ancestors at each open | Every publish would pay. They are saved only for a killed caller and at a mapper's first write-back. |
| The unlock's wait of 10 s for names too | A publish would stall behind other processes. |
| A commit whenever a file's writer changes | It would separate a holder's writes from the others, at one commit per line of a shared log. Such a file is kept. |

**After a restart**, no request can show who has a lost lock's descriptor. The record now has its access mode, which excludes a reader: 0 of 5 new jobs fail instead of 5.
Start times would miss a receiver of `SCM_RIGHTS`, and a count of each process's own opens misses a close after the crash. So a descriptor with the same mode still counts.

**Names.** Evicted names enter a Bloom filter of 2 MiB, with their creators. A node also commits before it gives the lock of such a small file or directory to a peer that may remove it.
Targets of renames are exempt from that, so that replacing a frame waits for nobody.

**Costs**, from one run each on a loaded machine. Beside another process's overwrites, a publish took 14.7 ms with `O_EXCL` and 9.9 ms without; the stress test had measured 21 and 1.8 ms.
Caching each thread's verdict for 1 s makes a write beside a lost lock cost 24 µs against 23 µs; it had been about 200 against 28.

**What remains.** A holder's writes are redone if its file has another writer, or if it is an orphan that only inherited the lock and is exiting.
