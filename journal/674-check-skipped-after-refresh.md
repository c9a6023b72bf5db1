# A permission check was skipped after a refresh

**Found by** reading, after the [same mistake for the sticky bit](222-tree-linearizability.md).

**Symptom.** In the simulation, an OPEN succeeded for a user whom a peer's `chmod` had locked out.

**Cause.** The node skipped its own check if the kernel's copy had the current permissions. The caller of `open` holds no lock on the inode, nor does that of `rename` when
it checks a moved directory. So another thread could refresh the copy after the kernel's check.

**Fix.** For such a request, the check is skipped only if the copy has had its permissions since the thread's previous request outside a path walk.

**Cost.** Up to one read of `/proc` per thread after a change of permissions.

**Test.** `LateCallerTest.OpenIsCheckedIfModeWasRefreshedAfterKernelCheck`.
