# A move or chown refreshes the peers' kernels

**Problem.** The kernel answers `..` and `getcwd`, and checks the owner for `fchmod`, without a request. It also detaches the mounts below a name whose
revalidation fails. Three tests were expected failures. [Entry 1370](1370-which-known-issues-have-no-fix.md) had untested fixes.

| Option | Verdict |
| --- | --- |
| Hold the GETATTR that precedes `..` until the entry has moved | On paper: it covers neither `getcwd` nor mounts. |
| Refresh while giving up the lock | Impossible: the new name and owner do not exist yet. |
| After its commit, the changing node calls the nodes that used the inode, and waits | Chosen. All three tests pass, and one for an open directory. |
| The same, but move only the entries that have a working directory or a mount | On paper: each such `rename` would wait for a scan of `/proc` on every holder. |

The nodes are the holders of NAME S before a move, and those of OPEN before a `chown`. Listing them costs one call to the master, which is
skipped under NAME X or DELETE. A rename of a regular file costs two lookups in a local map.

The caller's kernel holds the parents' locks meanwhile, and a peer's lookup needs the peer's. Two renames can thus wait for each other. A node with a call
that waits for peers therefore answers after 20 ms, and any other after 1 s.

**What failed.** The first version refreshed every kernel copy after a `chown`, also of closed files. `KernelBoundaryTest.GivesRightAnswers/StickyOwners` then
got `EPERM` with seed 2: the kernel compared a file's new owner with its directory's old one. Only nodes with a handle refresh now.
The wait also let peers see a rename before the local kernel had applied it, which `test_unapplied_changes.py` found. The node now expires its own entries first.
Nine tests of lookups that move an entry lost their precondition. They now make their moves without the refresh.

One run of `test_contended_trees_are_linearizable` got `EISDIR` for a directory's old name, and 18 more runs did not. Its history has a lookup of that name that was answered together with the refresh.
By reading, that lookup moved the entry back while the refresh's reply set its timeout. Two ordinary lookups can do the same, which `NewNameGetsNoTimeoutUntilReplyForOldNameIsApplied` shows.
A name now gets no timeout while a lookup of an earlier one is unapplied, and the refresh first waits for the answered ones. That this was the run's cause is not proven.

**What remains.** A lookup of the old name during the peer's `rename` still detaches mounts, because no reply to a revalidation keeps the entry except `EINTR` and `ENOMEM`.
Before Linux 6.14, only working directories move. A node that had lost NAME S earlier is not called.

## The time of a directory after a rise of the feature level

[Entry 1320](1320-the-master-keeps-directory-times.md) left a holder of S with an earlier time. `RiseOfFeatureLevelEndsTimeThatReaderHasCached` showed it: 3 s too early, for as long as the test ran.
The master now calls the holders of S whenever it finds a block of `kPermits` that it did not write, which also covers a predecessor that failed before those calls.
That second case has no test. Calling them at every start of estimates was rejected on paper: a slow reader would delay each first `stat` after a burst.

## The refresh after a move was withdrawn

It gave a second wrong answer: after two nodes had each exchanged the same two directories, a third saw them exchanged once. On a loaded machine,
`test_each_racing_exchange_takes_effect` failed in 8 of 72 runs with the refresh, and in 0 of 72 without it. The execution was not traced.
A wrong name is worse than an old `..`, so only the refresh after a change of owner remains.

[Entry 1620](1620-late-revalidation-of-a-former-name.md) traced it to a bug that did not need the refresh. With that fixed, the test passed 72 of 72 runs, and the refresh is back.
