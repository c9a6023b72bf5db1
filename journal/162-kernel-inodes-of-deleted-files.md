# Why `local down` was slow after the cycles

**Problem.** After five cycles of a million files, `wutong local down` took about 8 s per mount, all of it system time in the command.

**Cause.** When a peer deletes a file, the other mounts only let its name expire. Their kernels keep the inode, the entry and the pages
until memory is short. One cycle left 2.2 million FUSE inodes, and a creating node had received no FORGET. An unmount frees them one by one.

| Option | Result |
| --- | --- |
| **Unmount in parallel** | After ten cycles, with 20 million inodes: 22 s, for 145 s of system time that used to be serial |
| After a peer's `rmdir`, look the name up from a notifier thread, so that the kernel prunes the subtree | Not built: it adds a FUSE mechanism and lock traffic for memory that the kernel can reclaim |
| `FUSE_NOTIFY_DELETE` | Not built: it could drop a new directory of the same name |
| Return before the unmounts end | Only hides the time |
