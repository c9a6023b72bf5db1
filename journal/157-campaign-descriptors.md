# Flushes, locks, attributes and growing files in the campaign

**Problem.** The campaign made no `fsync`, `msync`, file lock, extended attribute, shrinking truncation or hole
punch, checked no link count, and had no reader that followed a growing file. A model that wrote no product code added them.

Almost all of it fits the checker's registers and logs:

| Calls | Checked as |
| --- | --- |
| `fsync`, `msync` | A write that ends when the flush returns. The descriptor stays open for up to 8 s. |
| Extended attribute, link count | One more register of the path. A link and its count change together. |
| Truncation, hole punch | A write of the digest of the writer's own copy. An overlapping `stat` is checked, an overlapping read of contents is not. |
| File locks | A log that is extended with `fstat` and `pwrite`, through descriptors that stay open. One new check: exclusive holds do not overlap. |
| Following a growing file | A read that overlaps a publish, so all bytes that a thread has seen must be a prefix. |

A failed page fault would kill a client with `SIGBUS`, so the kernel copies to and from mappings.

**The first version passed on a binary with two known faults**: an `open` after a peer's close that read to the old
size, and zeros beside a peer's append. Planted violations test the checker, not the workload.

| Workload, on the faulty binary | Operations | Violations |
| --- | --- | --- |
| First version | 899,418 | 0 |
| Readers that reopen a log in a tight loop beside its appender; one starved follower | 432,941 | 0 |
| And a read ends at the first short `pread`, since a second one refreshed the size | 836,629 | 13 `append`, 2 `corrupt` |

The last change does not affect followers, so the two `corrupt` reads are rare, or depend on the machine's load.

## Findings

| Finding | Cause |
| --- | --- |
| In two of three runs with the growing-file fixes, appends under a file lock took seconds on healthy nodes without a fault, and up to 14 s in all. The checker does not assert times; its report showed them. | The scan of `/proc` for a file's readers read every descriptor of the machine. With 300,000 descriptors in unrelated processes, one append took 4.5 s, 12 at once 12.8 s, and calls on other files 7.8 s. Since 3d2daff these are 0.05, 0.65 and 0.01 s. |
| `wutong doctor` printed only `ok`, without its cluster checks. | It ignored a failed status query. Why the query failed that once is not known. |
| The package's `prerm` did not unescape a mount point with a space. | Found by reading. |

A separate stress test changed one file through two nodes in 7 ways, beside starved readers, and compared both nodes after
each close, through `open`, mappings and file locks. With the fixes, 21,759 changes showed no difference, nor did 12,577 after 3d2daff.
It was not run on the faulty binary. After 3d2daff, 13,260 mixed writes and stores on one node were coherent, and none of 3,381
stores through a mapping was lost while a peer appended to the file.

Neither the campaign nor these tests found the loss of an `O_RDWR` write beside a peer's change of the size, which
the product's author found and fixed in 3d2daff.

## Runs with the fixes

| Commit | Seed | Seconds | Operations | Violations |
| --- | --- | --- | --- | --- |
| 317c2e7 | 3195304896, twice | 240 | 826,011 and 743,976 | 0 |
| 739e209 | 2846122829 | 240 | 787,835 | 0 |
| 2a078e2 | 1751290010 | 150 | 588,983 | 0 |
