# A mount that survives a crash

**Problem.** `SIGKILL` of a node ended its mount, and with it every working directory, bind mount and open asset of the machine. The rule: a crash is a fence that also loses the write buffers.

## Requests in progress

| Option | Verdict |
| --- | --- |
| Close the node's descriptor, and keep a clone | No shared state, but every read in progress fails, and a failed lookup detaches nested mounts. |
| `FUSE_NOTIFY_RESEND` | Linux 6.1 lacks it, and it repeats renames. |
| Copy each request to shared memory after the `read` | A kill takes effect when a system call returns, which is exactly that gap. The caller would hang forever. |
| `readv`, with the first 640 bytes in a shared slot | Chosen. |

The same gap follows the write of a reply, so a slot does not prove that its request is unanswered. The watchdog asks the kernel with a reply to the request's INTERRUPT id, which has no effect and gives `ENOENT` otherwise.
That also decides whether the kernel has the handle of an `open`, and whether the pages of a READ are still locked.

The watchdog is the program that wrote the shared memory, so it converts that to the saved state of an orderly restart. No second format had to be frozen.

## What the next process may assume

| State | Choice |
| --- | --- |
| Handles, aliases, placements of directories, shared-memory files, lock holders | Mirrored. None changes more often than once per request. |
| Which writable handles have lost data | Not tracked: all fail. That would need a store per write and flush, and a renderer that has lost nothing is rare. |
| Cached names | It waits for a grace period and 1.02 s. |
| A thread's earlier lookups | Unknown. A `rename` whose source was found before the crash could meet that inode as its target, and succeed without a request. Such a call gets `ESTALE`, which the kernel repeats. |
| The size of an open file | Unknown. The first design left it 0, for which the first page fill would have lowered the kernel's size to 0. Found by reading. |

## What went wrong

- **Calls cannot all wait.** The first version left new requests in the kernel's queue. Each test that held a descriptor then hung in `subprocess.run("wutong local start")`: the child closes its inherited descriptors, and waited for the FLUSH.
  The watchdog now answers FLUSH, and a failed handle's FLUSH needs no cluster. The price is that it reads all requests, so a killed caller waits too.
- **A marker on the root** was to end the old process's `FUSE_NOTIFY_RETRIEVE` replies. With it no mount survived on Linux 7.3, probably because that refuses the notification for a directory. The watchdog reads until the queue is empty instead.
- **The order of failing and invalidating.** An independent test of 69 kills twice saw `rmdir` or `rename` fail with `ECONNABORTED`, and the next `lstat` find the old name in the kernel's cache. The grants now end first.
- **A job that exits without a `close`** cannot see an error. The campaign's parent then opens the file and calls `fsync`, which used to fail on the dead mount, and now succeeded for an empty file: 2 violations in 163,539 operations.
  The next `fsync` of each file that had a writer now fails once.
- **A worker of the killed node can wait for a page** whose READ is held, and then the process never exits. The watchdog fails held requests once a thread has been blocked for 20 ms.
  The same test saw 4 failed reads in 39 kills, all within 1 s of a start: the recovery itself had started a drop of pages that were already gone.

## The waiting time

systemd starts the node after 1 s, and the node connects to the watchdog before it opens its disks. So 5 s leaves slack, and delays a call on a node that stays down by no more.
Of 89 existing tests and reproductions that kill a node, four failed with it: three test the replacement of a dead mount, and now disable the wait. The fourth expects `ENOTCONN` from a `write` while the node is down, which the watchdog now gives.

## Measurements

`bench/failover.py` with 5 nodes on four cores of a busy shared machine, alternately. The longest publish on the other nodes, in ms:

| Killed node | `crash_timeout_seconds = 5` | `0` |
| --- | --- | --- |
| Active controller | 83, 163 | 95, 97 |
| Standby controller | 60, 69 | 120, 50 |
| Storage node | 36, 42 | 43, 56 |

The campaign with 4 nodes, kills and restarts then had 116,728 operations and no violation. On Debian's Linux 6.1, four of the crash tests passed, and so did the Blender render during an upgrade of all four nodes.

The mirror's cost per publish is below the noise. On a quiet machine with 16 nodes on tmpfs and busy cores, three alternating runs gave 4,481, 4,650 and 4,603 frames/s with it, and 4,599, 4,659 and 4,571 without.
It adds no system call: each request has a second `iovec`, a copy of up to 640 bytes, and one insertion and removal in a hash table.

## A hang during restarts that was not reproduced

`test_close_during_restart_releases_lock` once stalled for good in a call on the one file that was closed during the preceding restart. About 1,300 restarts under that workload did not repeat it.
That file's kernel inode had no record, so its `open` waited for a grace period over all threads of the machine, where other tests starve threads on purpose. This is a guess. Starved threads now get the node's priority.

## The code that restores views

None of it could be deleted: a stop, a timeout, `wutong umount` and the upgrade from 0.2 still replace the mount.
The watchdog's polling of `mountinfo` is gone, which took 14% of the CPU with 100 nodes on one machine. It served only the case that the watchdog is killed too. The aborter survives that, and copies the table once before any request fails.
If all three were killed, a detached nested mount then got no placeholder, until [entry 1852](1852-nested-mounts-after-a-triple-kill.md).
