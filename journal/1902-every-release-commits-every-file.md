# A lock file that `mv` released lost an update

**Found by** independent, model-run testing. A shell took an `O_EXCL` lock file, a worker incremented a counter, and the shell renamed the lock away. After a pause of that node, a peer's increment read the old value. Release 0.2.1 kept the update.

**Cause.** [1260](1260-what-a-fence-drops.md) took the rename of a regular file for a publish, and committed only its creator's and its renamer's files. Two more guesses had the same effect when a peer removed the name:
that a file of over 4 KiB is no lock, and that a name which `rename` has made is none ([1541](1541-releases-that-commit-too-little.md)).

**Fix.** All three guesses are gone. Every release of a possible lock name commits what any process has written since its creation.
Committing everything only for empty or tiny files would have kept the speed, but is one more guess.

**Tests.** `test_release_commits_mapped_stores_and_writes_of_other_processes` has a third process write again, as in 0.2.1; `test_removal_of_lock_file_by_peer_commits_writes_of_every_process`. Four of their cases fail on 0.3.0.

**Cost.** A publish through an exclusively created name commits the node's other open files, and a peer's replacement or deletion of a cached frame does too.
`mkstemp` of `wutong bench suite` fell to 0.88x, with [all fixes together](1908-cost-of-the-fixes.md). Its tasks share a process, so their files were committed before too, and this change's own share is not known.
Those commits need no wait of their own, because the rename follows them in the same log; that is not built.
Independent testing on a loaded machine measured the bad cases: beside a busy mapping of 64 MiB on the publisher's node, a peer's `unlink` of a renamed frame took 175 ms instead of 4; beside a stream, a `rename` took 23.5 ms instead of 8.3.
