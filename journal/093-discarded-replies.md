# A read across a fence ended at the old size

**Problem.** In about one run of eight, a partition test read `new` instead of `new contents` through a descriptor that had
stayed open. The read waited in `GETATTR`. The fence invalidated the inode, and the kernel discards every attribute reply whose
request predates an invalidation. The read went on with the old size and fetched new bytes. A late page invalidation could do
the same to the first read after an ordinary `open`.

| Attempt | Result |
| --- | --- |
| A zero-length `NOTIFY_STORE` at the new size | The size does not change. |
| Storing the real last byte | Not built: it can overwrite a local writer's newer byte in the page cache. |
| No invalidation at the fence; one after the next reply has been applied | 4 of 30 runs read `old` and nine zeros. One thread had set the size and not yet dropped the pages, while a second, whose reply was discarded, read them. |
| The same, but the first reply has no timeout, and all others wait until the pages are gone | **Chosen.** 40 of 40 runs pass. |

Outside fences, an invalidation now waits for a pending reply that changed the size, and an `open` waits for a page
invalidation in progress. The first version of that check re-entered the table of pending replies and crashed the node.

The same runs showed a fault in the test. Its warm-up loop could have a file open when a peer replaced it during the fence,
which P8 excludes. That loop now accepts `ESTALE` for that one file; the checked evaluation accepts nothing.

## A mode that went back

The last campaign, on a busy machine, reported 13 violations with one cause. A `chmod` had been answered, but its thread had
not run yet. A peer read the new mode, and 0.2 ms later another local process read the old one from the kernel: giving up X
for S invalidates nothing. The node now invalidates the attributes before it answers `SETATTR`. Sizes after a `write`, and
names, have the same window until their call returns; `docs/promises.md` says so.

After that fix, a campaign with a new seed had no violation in 1,167,763 operations. An outside timeout ended it during the
check of the record, which was then repeated alone; its final `fsck` did not run.
