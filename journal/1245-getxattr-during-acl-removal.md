# A directory's group could read the ACLs below it

**Problem.** A permission check reads the mode and then the ACL. If a peer removes the ACL in between, its absence grants the old mask to the group.
The node answers such a check with an ACL that equals the new mode. A `getxattr` of an ACL sends the same request for its path walk and for its
result, so it got the absence.

| Option | Result |
| --- | --- |
| Read the call's path from `/proc` | Rejected: symbolic links make that a guess. |
| Always answer with the mode as an ACL | Rejected: `getxattr` would return an ACL that never existed. |
| **Give the kernel the new mode, and answer `ESTALE`** | Chosen. The kernel repeats the call once. A second removal within that call shows the error. |

`fgetxattr` has no repetition and checks no permission, so it still gets `ENODATA`.

**Tests.** `test_group_reads_no_acl_below_directory_whose_acl_peer_removes` and `test_acl_of_open_directory_is_absent_after_peer_removes_it`.
