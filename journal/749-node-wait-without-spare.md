# `node wait` succeeded although no machine could stop

**Found by.** A test that kills a machine whenever the command returns.

**Symptom.** In a cluster of three with one failed disk, the command returned at once. The next stop stalled all writes until that machine was back. A controller that was down had the same effect on the majority.

**Cause.** Health is `ok` as soon as two copies exist, and the command checked nothing else.

**Fix.** It also needs working disks in three failure domains, if the cluster has that many, and a spare controller, if one is down.

**Cost.** In such a cluster, the command waits until the disk or node is replaced or removed. Its error says that the copies are complete.

**Test.** `operator_any_machine_stops_after_node_wait.py`.
