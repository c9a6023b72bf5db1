# `close` returned with the file on one machine

**Found by.** An independent test of the storage layer.

**Symptom.** After the loss of a machine, a closed file of 6,000 bytes was on one disk. During a drain, larger ones were only on two disks of one
node.

**Cause.** A flush checked only data blocks, and counted disks.

**Fix.** It also tracks the inode, the map pages and a new file's entry, and logs their current images again. It counts nodes and failure domains, and
requires as many domains as a new write would reach, up to `replica_count`.

**Cost.** After a fault, up to three more records per flush, and the lock of the directory. With three replicas, the loss of one now causes a rewrite.

**Tests.** `tests/reproductions/writes/storage_close_of_small_file_on_one_machine.py`, `tests/reproductions/writes/storage_close_on_two_disks_of_one_node.py`,
`LostReplicaTest`.
