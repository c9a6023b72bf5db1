# `fallocate` and `listxattr` took uid 0 for a capability

**Found by** a review of the client's code.

**Symptom.** uid 0 without capabilities, or in a user namespace, kept a set-user-id bit across `fallocate` and saw the names of `trusted.` attributes.
Another user with `CAP_FSETID` and `CAP_SYS_ADMIN` got neither.

**Cause.** Neither request says what its caller may do.

**Fix.** `HasGlobalCapability` reads the caller's capabilities and user namespace.

**Cost.** A read of `/proc` per `fallocate`, and per `listxattr` of an inode with a `trusted.` attribute.

**Test.** `test_fallocate_and_listxattr_depend_on_capabilities`.
