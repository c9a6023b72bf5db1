# NFS clients missed a loss, and could not remove a refused file

**Found by** independent, model-run testing with Ganesha, which opens a new read-only descriptor for each COMMIT and GETATTR.

| Bug | Cause | Fix |
| --- | --- | --- |
| A COMMIT confirmed lost data after a peer's `fsync`. | The file reports a loss once, and an NFS writer has no failed descriptor of its own. | Each gateway gets one report too, in each incarnation of its node. |
| After a refused `rename`, `stat`, `unlink` and a rerun gave `EIO` for good. | The read-only `open` of [entry 2200](2200-move-published-a-copy.md) is also the GETATTR. | The gateway is refused only for 4 s after the refusal, or after its node has joined. `shutil.move` has failed by then. |

**Rejected.** Failing each COMMIT until a release would make a recovered database unusable. Refusing the gateway's reads in place of its opens comes after the client has truncated the good frame.

**Test.** `test_nfs_server_gets_own_report_and_is_refused_only_briefly`.

**Cost.** Two reads of `/proc`, only for a file with lost writes. A client's copy after those 4 s succeeds, as on any other node. Two clients of one gateway still share its report.
