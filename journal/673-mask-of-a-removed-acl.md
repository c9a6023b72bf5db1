# A peer's `setfacl -b` granted access to the group

**Found by** an independent test of the core.

**Symptom.** A member of a directory's group read a file in it, although neither the ACL nor the mode after its removal allowed that.

**Cause.** `acl_permission_check` reads the mode, whose group bits are the ACL's mask, and then requests the ACL. If that is absent by then, it applies those bits to the group.

**Fix.** If the thread may have read a mode with a mask, it gets an ACL of three entries that equals the new mode. An invalidation before the reply keeps the kernel from
caching it. A `getxattr` of the ACL sends the same request, and still gets `ENODATA`; the node recognizes it in `/proc`.

**Cost.** One read of `/proc` per such check.

**What remains.** The path walk of that `getxattr` is checked as before, so it can return the ACL of a file below the directory.

**Test.** `tests/reproductions/names/core_acl_removal_grants_access.py`.
