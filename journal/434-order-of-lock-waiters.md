# Lock waiters lost their order after 10 s

**Found by** an independent test of the control plane.

**Symptom.** If a lock was held for over 10 s, a later node could get it before an earlier one.

**Cause.** A waiter's position was its request handler on the master, which ends after 10 s. The repeated request joined the end of the queue.

**Fix.** The position is a task of its own, which a repeated request for the same range joins. It expires 5 s after its last request has ended.

**Cost.** An interrupted waiter can delay the next one by 50 ms for up to 15 s after its last request, instead of 10 s. No message changes.

**Tests.** `FileLockFenceTest.WaitersKeepTheirOrderAcrossRepeatedQueries` and
`tests/reproductions/file_locks/control_file_lock_waiters_out_of_order.py`.
