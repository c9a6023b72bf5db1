# `..` and `getcwd` kept the old parent

**Found by** independent tests of the known issues and of open leads.

**Symptom.** Seconds after a peer had moved a working directory, `../frame` was written to the old parent, and valid renames failed with `EINVAL`
or `ENOTEMPTY`.

**Cause.** The kernel answers these from its own entries without a request, and moves an entry only when a lookup finds the directory elsewhere.

**Fix.** Half a second after a directory has lost its name lock, `WorkingDirectories` checks whether a process works in it or below it, and then
looks up its current path.

**Cost.** Up to two listings of `/proc` per second while peers move or remove directories that the kernel has.

**What remains.** This only bounds the error. Making the lookup before the peer's `rename` returns would let a local caller that holds a kernel lock stall
the peer. The old parent stays if the lookup needs an alias, if the node had
given up the name lock before the process entered the directory, and for a directory that is only open.

**Tests.** In `tests/reproductions`: `known_k28_parent_of_moved_directory_is_stale.py` and `leads_rename_refused_in_moved_directory.py`.
