# The removal of a lock name succeeded after a crash had dropped its guarded write

**Found by** independent, model-run testing. [Entry 2366](2366-losses-that-stay-unreported.md) left it open, because a refused `unlink` would keep the lock taken for good, and because no request tells a lock from a temporary name.

**Fix.** The call removes the name and then fails with `EIO`, as an unlock does. The kernel's entry is expired as for an aborted request.
It fails only if the node created the name before the crash, and the caller's process has a writable descriptor that the crash has failed and that has given no error yet. That is one report for each descriptor, so a cleanup after an error succeeds.

**Test.** `test_release_of_lock_name_reports_dropped_guarded_write`.

**Cost.** A job whose log has failed unnoticed gets one `EIO` from the removal of an older temporary name. The removal of a name from before the node's last start visits each open handle.

**Still open** (`test_release_by_another_process_reports_dropped_guarded_write`). A release by another process, such as a script's `rmdir`, or by `rename`, succeeds. Failing those would fail each task's cleanup and publish on that node after any crash. The writer's `close` reports the loss.
