# A failed attempt to make a lock name's release report a loss

**Found by** independent, model-run testing. After a crash has dropped a guarded write, the removal of the lock name succeeds. [Entry 2366](2366-losses-that-stay-unreported.md) left it open, because a refused `unlink` would keep the lock taken for good.

**Attempt.** The call removed the name and then failed with `EIO`, as an unlock does. It did so if the node had created the name before the crash, and the caller's process had a writable descriptor that the crash had failed and that had given no error yet.
That passed a test of `unlink` and `rmdir`, also across a restart.

**Why it was undone.** A campaign of 4 minutes had 5 violations among 260,630 operations: clients with an idle, failed descriptor got `EIO` from the `unlink` of unrelated links.
A job whose log a crash has failed would get it from the cleanup of its temporary files, which succeeds on 0.3.0. No request tells those names from a lock.

Requiring that this descriptor's own write was dropped would make that rarer, but was not built: such a job would still fail, and a script's `rmdir` or a release by `rename` would still succeed. The writer's `close` and the next holder's `fsync` do report the loss.

**Test.** `test_release_of_lock_name_reports_dropped_guarded_write` is expected to fail.
