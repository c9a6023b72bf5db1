# `execve` ignored the descriptor that had created the program

**Problem.** [1244](1244-programs-that-a-peer-has-open.md) gave no lock to a creating handle, because every publish would have paid two round trips.

**Fix.** The handle takes its lock lazily. A peer can start the file only after this node has released the inode's write right, and can make it executable only after this node has released the read right.
So the release of the first right of an executable file, or of the second right of any file, first locks the writer's byte for each writable handle. A publish has closed its handle by then.

| Option | Covers | Cost |
| --- | --- | --- |
| Only executable files | A `chmod` on the writer's node | None for other files |
| **Also the read right** | A `chmod` on any node | Three nodes that open, append to and close one file make 6.1 calls per append instead of 5.1. They made 241 to 293 appends per second instead of 249 to 386, in three alternating runs on a loaded development machine. |

An unlock of the same file holds the file's lock mutex during a flush, which can wait for this release. So the release waits for at most 1 s.
A release can also come after `Close` has ended the handle's locks, so the removal of the handle ends them again.

**What remains.** A fence ends the inode's lock without a release, and a lock master can take over 1 s. A handle that has not registered is then unknown to peers.

**Test.** `test_program_does_not_start_while_peer_is_creating_it`.
