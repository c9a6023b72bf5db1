# Three losses that stay unreported

None of these was built. Each has an expected failure in `tests/test_lost_writes.py`.

| Case | Option | Obstacle |
| --- | --- | --- |
| The removal of a lock name succeeds after a crash has dropped its guarded writes. Independent, model-run testing found it. | Fail it if its creator has a failed descriptor. | No request tells a lock from a temporary name, so a job whose log has failed could not publish its complete frame. A refused `unlink` also leaves the lock taken for good. The descriptor and the next holder's `fsync` do report the loss. |
| A loss of power drops mapped stores. | Count each file with pages in a writable mapping as lost. | `fuse_page_mkwrite` sends no request, so that fails idle and synchronized files too. The job has died with its machine, and cannot publish the file. |
| A write fails after a crash has ended the mount. | Count each file that is open for writing as lost when the mount ends. | It fails the complete files that a gateway keeps open. |
| The same | Count only the [new](2360-copy-of-a-new-file-with-lost-writes.md) files. | Each orderly stop would then mark files that lack nothing, such as every running job's log, and block the directories above them. |
| The same | Detach the mount, but have the watchdog answer its connection until the last writer has closed. | It is exact. But the next mount, the aborter and `wutong node stop` all rely on the end of the old connection. |
