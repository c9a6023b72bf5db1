# Renaming a directory that a peer has moved

Problem: the random-operation test got `ESTALE` from `rename` after 427 calls. Two commands reproduce it:
node 0 runs `mv w/s r/`; node 1, which has seen `w/s`, runs `mv r/s f/`. The kernel keeps one entry per
directory, and moves it when a lookup finds the directory elsewhere. For that it tries the mount's rename
lock, which the calling rename already holds. The one retry fails in the same way.

| Attempt | Failed seeds, of 40 with 10,000 calls each |
| --- | --- |
| Drop the old entry before replying to the lookup | 8. An open file or a working directory pins the entry. It would also detach mounts below it. |
| Recognize the kernel's retry (same thread and name) and answer it with a throwaway node id | 12. A revalidation looks the same, and the wrong guess uses up the only retry. |
| Give any thread in a rename system call a proxy node id for a moved directory, and serve lookups and renames under it | 0. Chosen. |

The proxy has no timeout, so every other path walk replaces it. The node reads `/proc/TID/syscall` only
when a lookup finds a directory under a new parent; other directory lookups pay two hash table accesses.

Not tried: a new generation number. The kernel then marks the old inode bad, which breaks every process
that works in the directory.
