# Stress loops in the repository, and the final check

**Problem.** The loops of entry 159 were lost, so nothing could check the fixes of entry 168. A model that wrote none of the product
rebuilt them as `tests/stress`, reviewed each fix, and repeated the final check on one loaded 32-core machine (Linux 7.3).

## Findings beyond entry 159

| Commit | Finding | Found by | State at d13a27e |
| --- | --- | --- | --- |
| 3d2942f | After a fence, a write-back undid a peer's truncation or append, and a new `open` read the stale page. | Fence matrix | Fixed |
| 3d2942f | A failed write-back gave `EIO` to a new reader, and left a cached page with bytes that were never stored. | Fence matrix | Fixed |
| 3d2942f | A read-only descriptor that had lost its lock read another's cached pages without `EIO`. | Fence matrix | In posix.md |
| 3d2942f | `sendfile` returned 0 below the size from `fstat`. A store to the last byte was lost after `msync`: 16 in 1,296. | Loops | Fixed |
| 3d2942f | `st_nlink` was 0 for a file with a name, and `link` failed with `ENOENT`. | Loops | Fixed |
| de11d7e | A holder that had lost its lock stored into a page that a new mapping had filled: a counter fell from 100 to 6. | Review | Fixed |
| 2833be5 | A write-back zeroed a peer's closed append: 4 in 1,021 stores, and none without a third process that reads. | Loops | Fixed: none, and 33 `EIO`, in 2,538 |
| 2833be5 | `fstat` shows a local append before its `write` returns, and that `write` overrides a store to those bytes, although `msync` succeeds: 2 in 1,599. | Loops | Fixed: the `stat` waits for the `write` |

The last two also occur at 3d2942f. The fence matrix is not in the repository. It runs 504 processes across one pause: seven states of a
descriptor or mapping, three ways to lock, six actions of the peer, and four first calls after the pause.

## What went wrong in the check

- Runs of 3 s passed the last two findings, which were then reported as fixed. Runs of 8 s failed. CI's 0.4 s per case finds only
  frequent races, so run the loops for longer after a change to `src/fuse`.
- The write-back race first used two threads, and needed 184 and 442 steps to fail. With two processes it needed 4 to 56.
- `store-last_byte` was limited to bytes whose `write` had returned, and restored with the fix for that race.
- The first `store-peer_append` passed without the fix. With three readers and no `stat` before the store, it failed in five of six runs of 30 s.

## Documented errors that correct programs can get

- Nodes that store to different pages got `EIO` on the fenced node, when the fence came between a write-back and its flush.
- A truncation that races with a local write-back got `EIO` after 46 and 205 steps while a peer called `setxattr` in a loop.
- After a lost file lock, a new mapping gets `EIO` until the old `O_RDWR` descriptors are closed.

## Without a finding

- At d13a27e, every loop for 5 s, the fence matrix, and 42,000 stores into a sparse mapping of 16 GiB, which evicts checksums.
- At d13a27e, stores of zeros under a lock after `ftruncate`, `fallocate`, an append and `O_TRUNC`: no `EIO`.
- At d13a27e, a file of 128 MiB read while a peer of the cooperative cache is killed or paused.
- At d13a27e, the campaign: seed 355699531, 1,131,136 operations, 24 faults, a clean `fsck --data`. One failed node or link stalled the
  others for at most 3.9 s. One of the two erased disks took 28 s to recover and the other 6 s; the cause was not examined.
- pjdfstest: all 8,798 tests, at 75bbcec and at d13a27e.
- fsx at 75bbcec: 12 processes of 850,000 operations in 21 minutes (seeds 1691 to 1702, a quarter with `-e 1`), then a clean `fsck --data`.
  The same at d13a27e with 24 processes of 420,000 operations, in 12 minutes (seeds 1711 to 1734).
- No test that existed at 086cd57 was loosened.

**Not tested.** A mount by a user other than root: this machine's `/dev/fuse` has mode 0600. `wutong local up` then fails, and the node's log gives that cause.
