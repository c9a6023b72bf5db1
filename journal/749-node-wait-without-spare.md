# `node wait` succeeded although no machine could stop

**Found by.** A test that kills a machine whenever the command returns.

**Symptom.** In a cluster of three with one failed disk, the command returned at once. The next stop stalled all writes until that machine was back. A controller that was down had the same effect on the majority.

**Cause.** Health is `ok` as soon as two copies exist, and the command checked nothing else.

**Fix.** While a node is down, it also needs three working failure domains and a spare controller.
The failed disk stays open. Counting it broke the runbook for a dead disk and `storage_truncated_disk_stays_healthy.py`, which wait for the copies before the replacement.

**Cost.** In such a cluster, the command waits until the node returns or is removed. Its error says that the copies are complete.

**Test.** `operator_any_machine_stops_after_node_wait.py`. `operator_node_wait_ignores_failed_disk.py` shows the open case.
