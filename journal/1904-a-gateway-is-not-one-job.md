# One NFS client's lost lock failed every client

**Found by** independent, model-run testing. One client held an exclusive lock while the gateway's node was paused for 5 s, or crashed. Every client then got `EIO` for every change, and the fence dropped their unflushed writes.

**Cause.** A lost lock makes its process a former holder, and one Ganesha process serves all clients.

| Option | Verdict |
| --- | --- |
| Attribute by the request's user id | Ganesha opens with the client's ids, but writes through cached descriptors, and one user has many workstations. Not built. |
| A setting that lists such programs | The fix must be the default, and there is one supported server. Not built. |
| Record no grant for the server | Its unlocks would no longer commit guarded writes. Not built. |
| **Mark the grants of a process named `ganesha.nfsd`** | Their release commits as before. Their loss fails the locked file only. |

A user who gives a program that name only gives up its own protection. The client that lost the lock can still change other files, as with any NFS server.

**Cost.** One read of `/proc/PID/comm` for each newly held exclusive lock.

**Test.** `test_lost_lock_of_nfs_client_fails_only_its_file`, for a fence and a crash.
