# Departures from the first design

The first design was a draft on paper. These changes to it were decided before the first line of code, from
measurements of the platform.

| Problem | First design | Chosen | Reason and price |
| --- | --- | --- | --- |
| A lock transfer waits for a home write. At 8,400 handoffs/s that is over 50,000 flushes/s on a disk that does 30,000. | Write home before every release | The holder *stages* the logged image at the lock master, in memory; the home write follows lazily | No flush on a transfer. Metadata must be read through masters, and a new master waits until every node has written that group's blocks home. |
| Partial discards force the store to split extents, and unaligned writes need a read. | 4 KiB blocks, extents of up to 1 MiB | A block is an object of 1 B to 1 MiB, written and discarded whole | The store is a key-value map. The file system compacts a 1 MiB window when it fragments. |
| An extent tree needs splits and merges. | Extent tree | Map pages at computed numbers in a sparse range | One read at any offset, and no tree. |
| A lookup of a directory needs three locks. | Separate NAME lock | One lock per block with a set of rights | One request and one table entry; locks are ordered by number alone. |
| Every call would need a path for "fenced". | Errors | All of an incarnation's tasks are cancelled, and its components rebuilt | Lower layers only stall. The file system's outer layer retries. |
| Data beside the log costs a second serial flush. | Data inside the record, or before it | Up to 8 KiB inline in the inode; the last data of a file in the same atomic write as the record | One flush per replica and one copy. Recovery must re-replicate that data. |
| The last unlink has two cases. | Free at once if no node has the file open | Always through the orphan list | One code path, and `unlink` waits for no OPEN revoke. The immediate free [came back later](061-batched-unlinks.md). |
