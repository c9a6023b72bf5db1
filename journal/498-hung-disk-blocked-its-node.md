# Closing a hung disk blocked its node

**Found by** the independent test of the storage layer. `disk remove` of a failed disk with a hanging read got the node fenced, and an orderly stop beside a hung disk never ended.

**Cause.** The destructors of both disk queues waited on the event loop for every request.

**Fix.** They wait for 250 ms, and then abandon the rest, whose buffers stay allocated. The kernel keeps the file and its lock until those requests end, so no other store can open the disk meanwhile.

**Cost.** The memory of the abandoned requests.

**Tests.** `storage_disk_remove_freezes_node.py` and `storage_hung_disk_blocks_stop.py` in `tests/reproductions`.
