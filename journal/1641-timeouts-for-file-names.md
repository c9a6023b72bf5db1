# Timeouts for the names of files

**Problem.** Each `stat` of a file was a LOOKUP, and a cold one also a GETATTR. `ls -l` sent five or six requests per file, and took 2.2 to 2.5 times as long as on MooseFS.
[Entry 402](402-no-timeouts-for-files.md) had removed these timeouts, because a caller drops the file's pages before it starts the entry's timeout.

**Design.** A peer needs X on a file to change its name, so the file's own lock covers the entry, and the machinery for directories expires it.

| Hazard | Rule |
| --- | --- |
| The drop of pages delays the start of the timeout. | None with a handle or a page. |
| A late revalidation sets the timeout after a local `rename` has moved the entry. | None for a file that this kernel has renamed. |
| Without `FUSE_EXPIRE_ONLY`, a peer's change blocks the directory for 1 s. | None on such a kernel. |
| A `rename` or `unlink` takes its source from an entry that expires before its request. The node then does not know whose mapped stores to write back. | It looks the name up itself, unless the thread's own lookup is still current. A publish has such a lookup. |
| A peer waits until the caller of a first lookup has created the inode. | Attributes get a timeout there only if the file is 1 s old, and the caller [inherits a priority](1640-sizes-of-open-files.md) after 50 ms. |

An independent attempt to break it failed: 192 name changes against a model of ext4, 236,000 starved or paused reads, and 182 rounds of racing renames.

**What the simulation found.** `JobClaims` then got `EEXIST` instead of `ENOENT` with seed 3. The names of files were suspected, but the job was a directory:
another thread's lookup had given the rename's target an alias of its source, and the guard compared node ids. It now compares inodes.

**Wrong guess.** These timeouts were expected to save requests of a publish. They save none, because each of its names is new.
What does is to treat a renamed file as quiet at once: 500 publishes and 1,000 remote reads sent 1,940 GETATTR requests instead of 3,412.

Milliseconds for 1,000 files, in single runs on four cores of a loaded machine. Our disks were on tmpfs, and MooseFS did not sync.

| | MooseFS | Before | After |
| --- | --- | --- | --- |
| `ls -l`, cold | 69 | 170 | 169 |
| `ls -l`, warm | 65 | 142 | 41 |
| `find -size`, cold | 82 | 98 | 81 |
| `tar -c`, warm | 247 | 149 | 102 |

The files of the cold `ls -l` were under 1 s old. `assets` gains nothing, since its files have pages: a load stays LOOKUP, OPEN, FLUSH and RELEASE.

## READDIRPLUS was not built

Only it would fix the cold `ls -l`. By reading `fs/fuse/readdir.c`:

- The lister applies a reply entry by entry, and can sleep on its buffer, or in `d_alloc_parallel` on another thread's LOOKUP. So "it sleeps or has used 0.5 ms" proves nothing.
  The handle's next READDIR or its RELEASEDIR would be a proof, and so would the directory's kernel lock.
- Every entry is a first lookup. A peer's `unlink` would wait for the lister, which can wait for a LOOKUP, which waits for that peer's lock on the directory. So such a grant must
  block the directory instead of the peer.
- It must include only files whose lock the node already has, or a plain `ls` would make every writer commit.
