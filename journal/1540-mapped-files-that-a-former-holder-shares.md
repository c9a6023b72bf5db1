# A fence dropped the mapped stores of a process without a lock

**Problem.** A fence dropped each mappable file that a lock's holder had open for writing, unless another process had called `write` on it. A process that only stored through a mapping lost those stores.
No request names the process that has dirtied a page, and all mappings of a file share its pages.

| Option | Result |
| --- | --- |
| Drop the file, as before | It breaks the promise to processes without a lock. |
| Keep the file | A former holder can overwrite a peer's data through its mapping at any later time, as in [667](667-former-holders-with-mappings.md). A file with another process's `write` already had that hole. |
| Keep it if any other process has an `O_RDWR` descriptor | A parent's idle descriptor would revive every write of the holder. |
| **Keep it if another process maps it, and refuse its write-backs once a peer has changed it** | Chosen. The refusal lasts until the handles from before the fence are closed. |

The scan at the rejoin already read the mappings, and now reports them apart from descriptors. A mapping can have ended before the scan, so another process's `O_RDWR` descriptor counts too while write-backs are uncommitted.
A first build had only that rule, and failed a mapper that had not stored yet. The peer's change is compared with the version of the kernel's attributes, because the node records `peer_version` only at the first read.

**Cost.** Workers that map one file and take turns under a separate lock now keep the holder's last store across a fence, unless a peer changes the file. Its unlock still gives `EIO`.

## What the promise forces

| Case | Execution |
| --- | --- |
| A shared file keeps the holder's writes | The holder appends H, and a process without a lock appends B after it. B must survive at its offset, so dropping H would leave zeros in the log. With mappings, H and B are one page without an author. |
| An exiting orphan that only inherited the lock | `exit_files` detaches all its descriptors, and then the FLUSH of its output stalls. The FLUSH of the locked descriptor follows only after that reply. Until then its requests and its ancestors equal those of an unrelated job that exits during the fault, whose output must survive ([1260](1260-what-a-fence-drops.md)). |

**Test.** `test_fence_keeps_mapped_stores_without_lock_until_peer_writes`.
