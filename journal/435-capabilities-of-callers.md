# uid 0 stood for capabilities

**Found by** an independent test of access control.

**Symptom.** uid 0 without capabilities changed the mode of a file that a peer had given away. The root of a container with remapped ids got
`EPERM` and `EACCES` for calls that the kernel had permitted.

**Cause.** The node's permission checks exempted uid 0, and ignored every capability in another user namespace.

**Fix.** The checks use the caller's effective capabilities, for the inodes whose owner and group its `uid_map` and `gid_map` cover. uid 0 still
stands for all capabilities where `/proc` cannot show the request's credentials: for an invisible thread, and for a thread with another uid,
as when overlayfs calls with those of its mounter.

**Cost.** Root's removals of other users' files in other users' sticky directories, and its calls just after a peer's `chmod` or `chown`, read `/proc` once.

**Tests.** `AccessChecksTest`, and in `tests/reproductions`: `access_container_root_gets_false_eperm.py` and
`access_root_without_capabilities_skips_checks.py`.
