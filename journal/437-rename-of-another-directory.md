# The kernel moved another entry than the node

**Found by** independent tests of recorded histories and of names.

**Symptom.** `stat` of a rename's target returned a directory that never had that name. Renames on a single node detached a nested mount.

**Cause.** The node renames whatever has the source name, and the kernel moves the entry that it has looked up, with its timeout. If a peer had
replaced the source, a path walk that was already in the target directory used that entry. The node also guessed the entry from the thread's
last lookups, which could belong to an earlier call, and then lost track of two directories.

**Fix.** A rename that would move another directory than the kernel's, or whose entry is ambiguous, gets `ESTALE` before any change. During the
retry, names get no timeout. If the source differs again, the rename waits until the entry's earlier timeout has ended, and then proceeds.
An exchange treats both names in this way.

**Cost.** A repeated call in that race, and a wait of up to 1 s if it recurs during the retry.

**Tests.** `NameRetryTest.RenameMovesNoValidEntryOfAnotherDirectory`, and in `tests/reproductions`:
`history_rename_target_shows_other_inode.py` and `names_local_rename_detaches_mount.py`.
