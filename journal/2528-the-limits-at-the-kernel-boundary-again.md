# Which limits of the client side have a fix

**Problem.** [Entry 1370](1370-which-known-issues-have-no-fix.md) had accepted cost as a reason for a limit. A model that wrote none of those reasons checked them again, and a row is now a limit only if no fix is possible.
Of the kernel, only `fuse_direct_write_iter` and `fuse_direct_io` of an older release, and the manual of `statmount`, were read. The other statements about Linux rest on runs on 7.3 or on entry 1370.

## Verdicts

| Case | Reason holds? | Result |
| --- | --- | --- |
| A release gives up after 10 s | No | [Fixed](2524-a-release-waits-for-every-commit.md) |
| It gives up after 1 s if a peer removes the name | No: the peer could drop its pins and start again | Open bug; not attempted |
| A holder's writes outlast its lock | Only for a mapped page and an exiting orphan | [Fixed](2525-a-buffer-has-one-writer-beside-a-lock.md) for `write` |
| No `ETXTBSY` after a fence | Only for mapped stores | [Fixed](2526-buffered-writes-changed-a-running-program.md) for buffered writes |
| No `ETXTBSY` after 1 s without the lock master | No | Open bug. A simulated unlock beside a peer's `chmod` did not reach it, so it has no test. |
| A nested mount after three kills | Only for the time that the record takes | [Fixed](2527-each-nested-mount-is-recorded.md) otherwise |
| A peer removes a lock file that is not cached | No | Open bug; attempt 1 |
| A complete file is listed | Only after a loss of power. After a crash, the next process gets the RELEASE. | Open bug; attempt 2 |
| The offset after a peer's append | Only for appends that overlap. The offset starts at the cached size, and a reply cannot add more than the request's size. | Open bug; attempt 3 |
| Old pages beside many dirty ones | No: the watchdog could save the write-backs and answer them | Open bug; attempt 4 |
| Old pages after `umount -f` | No, but the [known fix](1440-old-sizes-and-pages-without-a-request.md) makes every write lease fail | Open bug; attempt 5 |
| A view loses `noexec` | It still does | Open bug; attempt 6 |
| A read-only view becomes writable (three rows) | No: a mount without propagation prevents it, and leaves every sandbox without the mount | Open bugs; not built |
| A paused virtual machine | Only for mappings and `sendfile` | The other calls are an open bug. [Its attempt](2227-paused-guests-and-concurrent-moves.md) was not repeated. |
| The old size during a silent restart | No: the peer could wait 30 s, but would then [stall that long](2363-close-waited-for-a-failed-restart.md) after a failure | Open bug; not attempted |

The old `..` of concurrent moves and the orphan from before a grant were read again. No design beyond those of entries 2227 and [2223](2223-orphans-from-before-the-lock.md) was found, and none was built.

## Attempts that failed

The commit "Try cheap fixes for four limits" has the first four, and the next commit reverts it. They were built and run together, once each, on four cores of an overloaded machine.

| | Attempt | Result |
| --- | --- | --- |
| 1 | Commit the guarded writes before an inode's lock is evicted | `RemovalOfUncachedNameByPeerCommitsWrites` still fails. A buffer lasts 2 s, so the writes that matter follow the eviction. The remover would have to call the creator's node, which no inode names. |
| 2 | Send the removal of a closed file's mark at once | A crash 10 ms after the `close` listed 0 of 2 files instead of 2, and one directly after it still 3 of 3. A simulated publish took 8.8 flushes, where `PublishCostTest` allows 7.1. The mark `synced` at each `close` was not built: the `close` of a duplicate would give it to half a frame. |
| 3 | Refresh the size on nodes that have the file open only for writing | With an `fsync` after each append, 0 of 200 offsets were wrong instead of 199. Without it, 199 still were. Opening, appending to and closing one log on 64 nodes took 74 calls, where `HotNameCostTest` allows 18, and that grows with the nodes. |
| 4 | 16,000 threads for page drops instead of 768 | With every second page dirty, 3 s after the fence: 1,455 of 2,000 clean pages remained instead of all, and all of 4,096. |
| 5 | `process_madvise` with `MADV_PAGEOUT` on each mapper after the abort, from a script | The call succeeded, and the mapping still read the old page, with one mapper and with two. |
| 6 | Read the flags of the detached dead mount with `STATMOUNT_BY_FD` | The test machine's kernel gives `EINVAL` for that flag, so the code could not be tested, and was not committed. `fstatfs` fails on a dead mount. |

## Found on the way

The watchdog drops pages at normal priority. With 100 dirty pages, it took 0.3 s in a run alone. Beside a second test cluster on the same cores, all 100 clean pages were still cached 2 s after the fence. The row now says so.

An expected failure for the view of a namespace without a process disabled `NS_MNT_GET_NEXT` with seccomp. It passed once beside other tests, probably because another node's scan had that namespace open, and was removed.

Two tests of `test_mount_views.py` once found a dead view after a stop, on a machine with a load of over 100. That is the result if the scan of the namespaces takes over 2 s, but their logs were not kept, and a loaded core did not reproduce it.
