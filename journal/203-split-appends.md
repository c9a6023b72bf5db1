# Calls whose boundaries the kernel hides

**Problem.** `fuse_direct_io` sends a request per 1 MiB or 256 pages, and each `writev` segment takes a page. No field marks the last request. A peer took the lock
between two requests, and tore 3,173 of 4,000 records of 300 segments.

| Option | Verdict |
| --- | --- |
| Keep the lock for a while after each append | A caller on a busy core outlasts any delay. |
| Recognize a continuation by its offset | A new call has the same offset. |
| Read the call's size from `/proc/TID/syscall` | A thread hand-off per append, and nothing for io_uring. |
| Wait for the inode lock with `FUSE_NOTIFY_INVAL_ENTRY` | The lock is free again when the node learns of it, so the next call may have begun. |
| Call `removexattr` on the kernel's inode | Chosen. An append holds the inode lock for the whole call (`fuse_dio_lock`), and `vfs_removexattr` holds it while the node has its request. |

The probe runs only when a release is due. A request of under 256 bytes is always a last one, so ordinary log lines need none.

A pin cannot keep the cluster lock meanwhile: a revoke holds back new pins, so the next request would wait for the release that waits for it. The lock client
*defers* the release instead, and admits local pins.

One cycle remains. A local `rename` can hold the inode lock and need a directory that the waiting peer has pinned. After 1 s without a request, the node therefore releases
the lock, and accepts the thread's next append only at the old end of the file. The timer decides between a whole and a short write, and never tears one.

## What the kernel does not send

| Call | Source, Linux 6.12 | Consequence |
| --- | --- | --- |
| `syncfs`, `sync` | `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, which only `virtio_fs.c` does. Later kernels set it for `fuseblk`, and from FUSE 7.47 for `FUSE_HAS_SYNCFS`. | The node offers that flag. Keeping a kernel inode dirty would make `syncfs` send a request, but it would have to be dirtied again before each write's reply. |
| `RWF_APPEND` | `fuse_write_flags` passes `f_flags` and the two sync flags, and not `IOCB_APPEND`. | The request equals a `pwrite` at the kernel's size, so treating it as an append would move real `pwrite` calls. |
