# A restart beside a hung disk hung the mount

**Found by** independent, model-run testing. With one of two disks hung, `wutong node restart` took the node out of the cluster, and every call on its mount waited for as long as the disk hung.

**Cause.** `execve` waits for the io_uring requests and the other threads of its process, without a timeout.

**Fix.** The restart is refused while a disk request is over 2 s old. The list of requests belongs to the thread, not to the disk, because a hung disk that `wutong disk remove` has closed still has its requests in the kernel.
The check runs before the preparation, and in each step of the handover.

Running all disk requests in helper processes would make `execve` independent of them, but would give up io_uring for every read.

**Test.** `tests/reproductions/disks/core_restart_beside_hung_disk_hangs_mount.py`.

**Cost.** Such a node needs a stop and a start, which end its mount. So does one that has closed a disk with an incomplete request, because nothing collects that request's completion.

**Not covered.** A disk whose first hung request starts less than 2 s before the handover, or during it, still blocks `execve`.
