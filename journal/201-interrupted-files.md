# Which files are incomplete

**Problem.** A flush removed a file's mark. But the kernel sends a FLUSH for every inherited descriptor, and an orderly stop flushed everything. A renderer that
had run one child process was therefore never listed. Neither was one that the OOM killer ended, because the kernel closes its descriptors as usual.

**When the mark ends.** Only RELEASE shows the last close, and it arrives after `close` has returned.

| Option | Verdict |
| --- | --- |
| Remove it at the writer's own FLUSH, and restore it if no RELEASE follows | A crash in between hides an incomplete frame. |
| Flush the removal at RELEASE | A second flush per publish. |
| Let the removal join the next record, within 50 ms | Chosen. A crash in between lists a complete frame, which costs one render. |

**Telling `close` from death.** The two FLUSH requests are identical, and the check runs on every publish.

| Option | Verdict |
| --- | --- |
| `/proc/TID/stat` on the event loop | It takes `exec_update_lock`, which a caller that is closing descriptors in `execve` holds. |
| The same on a worker thread | Two hand-offs per publish. |
| `process_mrelease` | It frees a dying renderer's memory on the calling thread. |
| `FUTEX_TRYLOCK_PI` on a word that holds the thread's id | Chosen: 1.1 µs, and no privilege. `do_exit` calls `futex_exit_release` before `exit_files`, so the result is `ESRCH` exactly for an exiting thread. Only then is its status read, on a worker. |

A status of 0 counts as a close, because many programs leave their output to `exit`. The `lock_owner` of the last WRITE tells the writer from a child that only inherited the descriptor.

**Paths.** The first version took the path from the writer's caches. The fault campaign then found 11 files listed as `<inode N>`, after a fence or a peer's
`chmod` had dropped the inode. A file's inode now records its parent and name, as a directory's does; create and rename write the inode anyway. That costs the name's bytes per
inode, and the list follows later renames. It also lets the marks drop their paths beyond 128 KiB: 32,000 open files with paths of 4 KiB would have overflowed the checkpoint's slot.

**Resumed nodes.** Marks now last as long as a file is open, so a recovery lists every open file of a paused node. That node deletes the record once its new log has the marks.
