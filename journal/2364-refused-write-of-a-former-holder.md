# A job under `flock` published an empty frame after a pause or a crash

**Found by** independent, model-run testing. In `flock lock render > tmp && mv tmp frame`, the renderer was a former holder, ignored the `EIO` of its writes, and exited with 0. Without `flock` the frame was complete.

**Cause.** Only a descriptor that a crash had failed stored a loss for a refused write. This one was healthy, or after a pause had failed only with its own lock.

**Fix.** A write that fails with `EIO` is a loss if its descriptor is from before a fence, and no peer has changed the file since that fence. If the file is [new](2360-copy-of-a-new-file-with-lost-writes.md), its node also refuses a copy.

**Rejected.** Counting every refused write would mark a locked database that the next holder has taken over, and any shared file that a former holder opens later. There the refusal is the protection, and nothing is missing.

**Tests.** `test_refused_write_of_former_holder_is_a_loss` and `LostWriteTest.WriteThatALostFileLockRefusesIsALoss`.

**Cost.** The first refused write of a descriptor waits for the file's lock and one record. After a pause, a locked file that no peer has changed can now need a release, as after a crash. So can a holder's log: RocksDB does not open until its `LOG`, which it renames, is released or removed.

**Found in that fix.** Any successful write made the handle forget its fence, also that of a wrapper which shares the descriptor and is no former holder. The handle now keeps that version until the next fence.
`test_refused_write_is_a_loss_after_write_of_wrapper` shows it.

**Not covered.** A refused `ftruncate` or `fallocate` without a write, and a descriptor that was opened after the fence.
