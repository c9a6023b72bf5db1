# The limit on unanswered writes blocked the node's own requests

**Found by** an independent test of the data path. 256 concurrent writes froze a mount for 14 s. Behind stalled writes, a large append was cut short.

**Cause.** With 32 MiB of unanswered writes, the node read no request, not even those of the synchronization or the probe that the writes waited for.

**Fix.** The limit does not apply while a worker thread may be waiting for a request.

**Cost.** Up to 1 MiB of memory per blocked writer.

**Tests.** `data_concurrent_writes_freeze_mount.py` and `leads_append_torn_behind_stalled_writes.py` in `tests/reproductions`.
