# An NFS client listed a shot directory as empty

**Found by** independent, model-run testing. While a peer published by `rename`, `ls` on Linux 6.1's NFS 4.2 client exited with 0 and showed none of 300 finished frames, in 20 of 20 listings.

**Cause.** `read_dirents` of Ganesha's VFS backend looks up each name that `getdents` has returned, and returns the first error for the whole listing. glibc takes `ENOENT` for the end of a directory.
On a local disk the window is microseconds. Here the lookup of a file that is being written waits for its writer, which then renames it.

| Option | Verdict |
| --- | --- |
| A later Ganesha | It skips such a name only since April 2026, after version 9.0. Debian 12 has 4.3. |
| `EAGAIN` for that lookup, so that the client repeats the listing | Not built: 36 of 40 listings had met such a name, so the repetitions would rarely end. |
| The attributes of the inode that had the name | Not built: it may be freed, and a directory's entry would move back to the old name. |
| **A placeholder for the listing thread** | One constant node id, an empty file without an entry timeout. It needs no lookup count, and nothing at a restart. |

The placeholder answers only a thread of the [gateway](1904-a-gateway-is-not-one-job.md), for a name of its latest READDIR, while that handle is open.

**Result.** With Linux 6.1's client and BusyBox in an emulated guest, 16 of 16 listings had all 300 frames, over NFS 4.2 and over NFS 3 with `nordirplus`, while a peer kept replacing 20 names.
When it added 40 names a second instead, the first four listings of each version were complete, and the later ones exceeded the test's 20 s. The growing directory probably explains that, since BusyBox calls `lstat` on each name.

**What remains.** With NFS 4, Ganesha then opens each entry, and reports `ESTALE` for this one. A client that requests no `rdattr_error` gets that error for the listing, as it would beside a local deletion. I had expected the placeholder to satisfy libnfs too.
A listing during which the node restarts can still end early.

**Cost.** One read of `/proc/PID/comm` per READDIR.

**Tests.** `test_name_that_gateway_has_listed_stays_until_it_closes_the_directory`, `test_nfs_listing_is_complete_while_peer_publishes`.
