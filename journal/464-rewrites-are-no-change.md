# A peer's close dropped a fenced node's writes

**Found by.** An independent check of client histories.

**Symptom.** Two nodes wrote different parts of a file. One was fenced, the other only closed the file, and the first then got `EIO`.

**Cause.** The close rewrote blocks that had lost a replica, and each transaction on a file map issued a new `data_version`.

**Fix.** A rewrite keeps `data_version`. A read whose blocks were replaced compares the version of the inode instead.

**Cost.** None.

**Tests.** `tests/reproductions/writes/history_peer_close_drops_fenced_writes.py`. The simulation's checker no longer counts a peer's flush as a conflicting
change.
