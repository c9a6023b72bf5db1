# An old directory under its old name on Linux 6.1

**Found by** an independent test of names.

**Symptom.** Long after a peer had renamed `current` to `archive` and made a new `current`, an `open` of `current/frame` read the old file.

**Cause.** Before Linux 6.14, the request that revalidates an entry takes the name from the entry when the node reads it. Another thread's lookup of
`archive` had just moved that entry, so the revalidation of `current` arrived as `archive`, and succeeded.

**Fix.** On those kernels, no reply moves an entry: a directory under a new name gets an alias. Waiting for the queued requests before a move would
not suffice, because a thread can be preempted between finding the entry and queuing its request.

**Cost.** On those kernels, a lookup of the new path no longer corrects `getcwd` and `..` for a process in a directory that a peer has moved.
A [later fix](676-working-directories-before-linux-6-14.md) restores that.

**Tests.** `NameRetryTest.MovedDirectoryGetsAliasIfKernelReadsNamesLate` and `tests/reproductions/names/names_old_directory_on_linux_6_1.py`.
