# A close stalls for seconds beside another writer's registration

**Problem.** After a change of timing, `SingleNodeFaultTest` found a `close` of 6.5 s beside a paused controller. The same seed had the longest call for most faults, in steps of 1 s, and 2.0 s for an orderly stop.

**Cause.** A close released its writer's registration, a file lock, and flushed the file while it held that inode's mutex of file locks. The flush waited for a release of the inode's lock.
That release registers the file's other writers, needs the same mutex, and gave up after its timeout of 1 s. Each further revoke repeated this.

**Fix.** A release of only a registration flushes before it takes the mutex. The flush still precedes the release, and the closed handle can write nothing in between.
The test's longest calls fell from 6.5 and 5.5 s to 3.6 s. An unlock of a program's own lock still flushes under the mutex, so the timeout remains.
