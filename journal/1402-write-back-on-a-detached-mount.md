# A write-back on a detached or covered mount dropped pinned pages

**Problem.** The node opens its own descriptors through a copy of the mount. Without one, it fell back to dropping the pages, which loses the bytes of a direct read that has pinned one.

| Option | Result |
| --- | --- |
| A permanent copy of the mount | Rejected: `umount` would not end the connection. |
| A new mount of the connection, at the first write-back | Rejected: it takes `s_umount`, which the `syncfs` that needs the write-back holds. |
| **The copy, or else a new mount, as soon as a file is open with `O_RDWR`** | Chosen. No reply waits for it, and files within 200 ms share it. |

A `syncfs` that starts between such an open on a detached mount and the worker's call still blocks the new mount. The wait then ends after 1 s, and the pages are dropped as before.

**The truncating open.** The other listed case had been fixed without proof. `guards_release_drops_direct_read_into_mapping.py`, which had failed at copies 21 and 25, made 4,094 right copies on a saturated machine.

## Two related cases

- Linux 5.14 cannot mount a connection twice, and so could not refresh attributes on such a mount. It has the protocol version of 5.15, and vendors backport, so the host check tries a second mount.
- A FORGET for an evicted directory could count for the next lookup, if the node had created its record in between. The table of node ids has each directory's exact count, which now decides.

**A further drop came from the watchdog.** Beside 14 to 24 copies of itself, each variant of the test still read its page again in about one case of fifteen, with the same other requests as a passing run.
Locking the page, repeating the store, and an `fsync` before the mapping did not end that.
Every failure was in a new cluster's first file. The node gave the watchdog its lease deadline only every 500 ms, and until then the expired timer kept dropping the pages of open files.
The node now looks for a new lease every 2 ms.
