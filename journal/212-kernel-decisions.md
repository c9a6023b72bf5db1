# Decisions that the kernel makes from its copies

**Problem.** The VFS decides some calls from lookups that were each right, but at different times. Under a local file system its
directory locks exclude that. A peer does not take them. The table lists what `fs/namei.c`, `fs/attr.c`, `fs/dcache.c` and `fs/fuse` of
Linux 6.1 and 6.12 decide.

| Source | Decision | Wrong result | Remedy |
| --- | --- | --- | --- |
| `vfs_rename` | Both names have one inode: success, without a request | Two nodes both claim a job | The target's LOOKUP fails with `ESTALE`, and the kernel repeats the call. In the repetition the target is absent or an alias, which forces a RENAME. |
| `do_renameat2` | `RENAME_NOREPLACE` and the target exists | `EEXIST` after the source is gone | The same |
| `may_delete`, `__check_sticky` | The owner of the cached child | A user removes another user's new file | The node checks the child that it removes. |
| `may_open`, `may_o_create`, `may_create` | The cached mode and ACL | Access after a peer's `chmod` | The node repeats the check if its permissions differ from the kernel's copy. |
| `setattr_prepare` | The cached owner | A former owner changes the mode | The same |
| `vfs_rmdir`, `vfs_rename` | `S_DEAD` on the directory that was looked up | A directory that a peer has moved becomes unusable | The node removes only that directory, and otherwise makes the kernel repeat the call. |
| `vfs_link` | A link count of 0 | `ENOENT` for an existing file | The link count is synchronized like the mode. |
| `fuse_rename_common` | Drops both entries after `ENOENT` or `EINTR` | A mount on the target is detached | `ESTALE`, then an absent source. A killed caller gets `EIO`. |
| `d_splice_alias` | Moves a directory's entry, or fails | `ESTALE` from calls that do not retry | An alias |

| Option for renames | Verdict |
| --- | --- |
| A node id for each name | Hard links would have separate page caches. |
| Hold the source's lock from its LOOKUP to the RENAME | Most lookups are followed by no rename, and a cached source sends no LOOKUP. |
| Read the caller's system call at every lookup | A read of `/proc` and a thread hand-off for each path component. |
| Read it only if a name lost its lock between the two lookups | Chosen. A publish of a new name reads nothing. |

## What failed

The linearizability campaign and the tests of nested mounts found five faults in the first version.

- The sticky bit was checked once for each directory, so an exchange within one checked only one file.
- An exclusive `open` could use up the kernel's one repetition, and return `ESTALE`.
- `rename(c, c)` looks one name up twice, and a peer could replace it in between.
- Another thread's lookup of the target hid that the inode had changed its name.
- The guard answered `ESTALE` for targets that had not changed, which detached mounts. Each inode now stores the number of names
  that it has received, and the guard applies only if that has changed.

## What cannot be fixed

`fuse_setattr` calls `setattr_prepare` without refreshing the attributes. A refusal sends no request, so a new owner's `fchmod` through an old
descriptor can fail. `retry_estale` repeats a call once, so a rename whose names change during both attempts can be refused for a state that held
at only one lookup. The manual lists both.
