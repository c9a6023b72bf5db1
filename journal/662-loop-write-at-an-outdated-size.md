# A loop device lost a write after a peer enlarged its image

**Found by** an independent test with ordinary programs.

**Symptom.** A write at the image's old end failed, and `fsync` of the device gave `EIO`.

**Cause.** The node took every thread without a user stack for a worker of io_uring, and answered `EAGAIN`. The loop driver repeats no write.

**Fix.** A kernel thread sets no `RWF_APPEND`, so its write goes to its offset.

**Cost.** None.

**Test.** `tests/reproductions/writes/programs_loop_write_fails_after_peer_grows_image.py`.
