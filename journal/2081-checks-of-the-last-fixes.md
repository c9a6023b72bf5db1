# The checks of entries 2073 to 2080 and 2700 to 2760

All ran on one machine, most of them beside other load. Unless a row says otherwise, they used the product code of ff542a5b.

| Check | Result |
| --- | --- |
| pjdfstest; fsx | 8,798 tests pass; twice 100,000 operations pass. |
| 7,200 fresh seeds: 5,000 of the first range, 2,000 of those with snapshots; 1,000 each from 110 and 240 million; 200 from 640 million | All pass. |
| The independent record of [2072](2072-proof-of-the-release.md): 1.7 million calls under 97 scenarios, on 3 to 42 nodes | No confirmed data is lost. It flags 25 calls (below). It measures no stall during a rolling stop and start. |
| The 48 acceptance checks, and the reproductions that CI omits | Not repeated |

| Flag of the record | Verdict |
| --- | --- |
| 23 renames of a directory gave `EIO`. | The logs that were read name a file with lost writes in it, which is a known issue. |
| Two reads of a shared directory's time omitted a change from 31 and 38 ms before. | The reader's previous `stat` had taken 47 ms, and both reads came from the kernel's cache. The kernel starts the timeout of 4 ms only when the caller runs again. |

## Repeated runs of the tests on real mounts

A whole run had passed just before CI failed on [a race](2073-woken-node-reached-controller-through-relay.md). So the tests were repeated on an overloaded machine, and each failure was traced.

| Pass | Failures | Cause |
| --- | --- | --- |
| First | 1 | The product: [2074](2074-a-rejoin-waits-for-the-locks-of-open-files.md) |
| Second | 3 | The product: [2076](2076-refresh-of-an-owner-missed-a-cached-entry.md) and [2740](2740-slow-descriptor-scan-missed-former-holders.md). A test: 2073. |
| Third | 1 | The product: [2078](2078-backup-lacked-the-third-voter.md) |
| Fourth, on the last code | 0 | |
| Fifth and sixth, at the same time | 1 | **Untraced.** In QEMU, a new cluster had a controller that did not vote for 121 s. No log was kept. Two learners may keep removing each other if etcd needs over 10 s to start. |

Four of the five traced failures were bugs of the product.

## Speed

68c6eca9 and the last code alternated five times on a machine that ran nothing else, with 16 nodes. The figures are medians and ranges of files a second.

| Case | Before | After |
| --- | --- | --- |
| Busy `end-to-end` | 3,271 (3,007–3,458) | 3,227 (2,536–3,625) |
| `single-task` | 1,075 (1,024–1,170) | 1,107 (910–1,181) |
| `small-writes` | 8.10 (7.92–8.87) | 7.83 (7.47–8.31) |

The median of `small-writes` is 3% lower, and just below the earlier range. Each write now has one more list operation and two more lookups, so that may be real.
