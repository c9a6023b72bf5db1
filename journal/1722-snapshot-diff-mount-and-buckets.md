# Snapshots: the time of diff, the mount's speed, and the bucket cache

Three nodes on four cores of a loaded machine, with 240,000 files, in three alternating runs of each program. These are no claims.

| What | Before | After |
| --- | --- | --- |
| `diff` with 50 changes, twice in each run | 0.17 to 0.22 s | 0.03 to 0.05 s |
| Reading 600 MiB from the snapshot mount | 51 to 55 MB/s | 269 to 307 MB/s |

**diff** listed the version of every metadata block. Each inner node of the store's index has its newest version, so the primary now asks its own store for the later subtrees only. `snapshot df` and the cleaner share that scan.
A field in `ScanRequest` would have served any node, but the requests already go to the primary. A node that is no longer the primary, or has a damaged index, lists everything as before.
The time follows the changes since the earlier snapshot, also those after the later one. A modified file with several links still makes `diff` list every directory.

**The mount** spent its time in Base64 and JSON, with two requests of 128 KiB in flight. A binary result now follows a null byte on the administrative socket, and the kernel reads 2 MiB ahead. I did not measure the two apart.
Each read still opens a connection, and is copied about six times. A file that is not read sequentially fetches more than before.

**The bucket cache: not changed.** It accounts 256 B for a bucket instead of 192, because each has an empty history of 72 B. I wrote a history behind a pointer, with the same encoding through specializations of the codec,
but its build ended on a full disk, and it never ran. A bucket would then take 192 B, and 288 B while snapshots exist.
