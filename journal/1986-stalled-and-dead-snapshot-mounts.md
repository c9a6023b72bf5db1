# A stalled reader of the snapshot mount could not be killed, and a dead mount could not be replaced

**Found by** independent, model-run tests of snapshots.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `SIGKILL`, the reader stayed in state `D` until the fault ended. | The kernel waits for the reply to each request that the server has read. | A request that takes over 250 ms polls its caller, and gives `EINTR` once that is being killed. Answering `FUSE_INTERRUPT` would also fail a call for a handled signal. | `test_stalled_reader_can_be_killed` |
| `snapshot mount` said "Directory does not exist". | It took the dead mount's `ENOTCONN` for absence. | It detaches dead snapshot mounts first, and names any other error. | `test_dead_mount_is_replaced` |

**Cost.** Four reads of `/proc` each second for a stalled request.

**What remains.** Eight stalled calls take all threads of the mount. Non-blocking calls would instead take root's 64 connections to the node, and so lock `wutong status` out. The mount needs a connection of its own that carries many calls; I did not build that.
