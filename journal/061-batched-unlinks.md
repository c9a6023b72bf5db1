# Unlinking one directory in parallel

The kernel holds a directory's lock for a whole unlink, and ours waits for a flush on two machines. One
mount therefore deletes a few thousand files a second from one directory, with any number of threads.

| Option | Objection |
| --- | --- |
| Threads over different directories only | No gain for a shot directory with 100,000 frames. |
| Acknowledge unlinks before they are durable | Breaks the promise that they are. |
| A command on the node's socket, or a plain ioctl | The node would repeat the kernel's permission checks, and cannot see that the caller's mount is read-only. |
| A special extended attribute | The kernel checks it almost correctly, but `tar` and `rsync` would replay it. |
| **An ioctl that repeats an unlink which the kernel has just permitted** | Chosen. Only the sticky bit makes permission depend on the file, and such directories are refused. |

Each batch waits for its leading unlink, which the kernel serializes, so a batch has up to 255 names.

## Freeing in the same transaction

Every last unlink used to go through the orphan list: one transaction that logged the dead inode, and
another 2 s later, by when a small cache had evicted it. The unlink now asks for DELETE as a preferred
right, and frees the file if it gets it. That alone changed little, because the creator still cached
OPEN. So a node now gives up an unused OPEN together with the inode.

50,000 files of 1 KiB, `memory_budget` of 64 MiB, one run each at a load average of 50 to 70:

| | Transactions | Log bytes | CPU seconds of the node | Seconds |
| --- | --- | --- | --- | --- |
| Orphan list | | | 8.8 | 16.2 |
| DELETE preferred | 89,569 | 47 MB | 8.6 | 16.3 |
| And OPEN given up | 50,815 | 2.8 MB | 6.1 | 9.3 |
