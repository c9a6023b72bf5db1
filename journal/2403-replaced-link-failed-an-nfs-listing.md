# A replaced symbolic link failed an NFS listing

**Found by** independent, model-run testing. Beside 150 replacements a second, 3 to 5% of NFS 4.2 listings gave `EREMOTEIO`, and NFS 3 stalled for 61 s.

**Cause.** For a link, Ganesha 4.3 calls `fstatat`, `name_to_handle_at` and `readlinkat` with the name, and takes the size of its buffer from the first. It fails the listing if the last finds no link, such as the placeholder of [entry 1906](1906-vanished-name-ends-an-nfs-listing.md), or a longer target.

| Option | Verdict |
| --- | --- |
| A placeholder that is a link, for each call | Not built: a client could get its handle, and read a false target. |
| Remember the target that the thread has seen | Not built: a cached entry sends no lookup, and a restart would forget it. |
| **A link to `.`, only for `readlinkat`** | Ganesha never trusts that target: it reads the link again by its handle before it first serves it. |

It answers the listing thread for a name that no longer has the listed inode. That thread's lookups of a listed link get no entry timeout, so that its `readlinkat` sends a request.

**Cost.** Two more lookups for each listed link, and a read of the thread's system call for each changed name.

**Not covered.** Outside a listing, Ganesha's lookup of a link has the same race, as on a local disk. So has a listing if another thread has just cached the new link.

**Test.** `test_gateway_can_read_each_link_that_it_has_listed`.
