# Checking a whole tree for linearizability

**Problem.** The campaign checked each path as a register. Two nodes that both won one `rename`, and a former owner's `chmod`, passed it.

| Question | Options | Choice |
| --- | --- | --- |
| What is atomic? | The whole call; only calls on a directory descriptor; each path component | Each component, and the last step. ext4 is no stronger, and descriptors would bypass the caches under test. |
| What identifies an inode? | `st_ino`; contents; `st_gid` | A unique group id, set with `setfsgid`. ext4 reuses inode numbers, and directories have no contents. |
| How to search? | Over all steps; only over changes | Six calls of five steps have 15,625 combinations. Each call instead keeps the set of positions that it can have reached. 266,300 calls take about 10 s. |

**The workload mattered more than the checker.** In 15 s on three nodes at e5a90b0:

| Workload | Calls | Trees of 12 with a violation |
| --- | --- | --- |
| Random calls as fast as possible | 34,181 | 1 |
| All clients act on the same two names at the start of a 6 ms slot | 22,647 | 8 |

**ext4 corrected the model three times.** Moving a directory to another parent needs write permission on it. `O_CREAT` on another user's
symbolic link in a sticky directory gives `EACCES`. And a `rename` between two links of one file is not explained once it can be a no-op, because one
link may go away first; that showed in 3 of 266,300 calls, and only with the second workload.

Link counts are checked only after the clients have stopped, because Linux changes a count and a name at different times.

**What it found in the redesigned kernel boundary.** In its first 445,000 calls: an exchange that skipped the sticky bit, and `ESTALE` from
`open` with `O_EXCL`. Both were fixed. Three kinds of refusal remained, and were added to the model after they had failed it. The kernel makes them in
`vfs_rename` and `may_delete` (`fs/namei.c`) before any request, from lookups between which a peer can act:

| Refusal | Seen |
| --- | --- |
| A permission error for a `rename` between two names of one inode | 2 in 150,000 calls |
| `EPERM` from the sticky bit, for a directory that a peer had removed and given to root | 1 in 931,000 |
| `EISDIR` for `rename(c, c)` while `c` changed from a directory to a file and back | 1 in 931,000 |

Under faults and the other workloads, 3 of 958,000 calls were renames that passed the sticky bit during a peer's `chown`. The node skipped its check
if the kernel's copy had the current owner, but that copy can be refreshed after the kernel's check. It now always checks. The cause was found by
reading the code: 87,000 calls with far more `chown` and `rename` did not reproduce it.
