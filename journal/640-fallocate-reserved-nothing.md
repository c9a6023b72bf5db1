# `fallocate` reserved no space

**Found by** an independent test of the known limits. A program preallocated and mapped a file, a peer filled the cluster, and `msync` gave `ENOSPC`.

**Cause.** The call only checked that the space was free.

**Fix.** The node reserves the range until it is written, punched or truncated, or the file's last writable descriptor there is closed. Surveys count it as
credit. Heartbeats carry it too, because peers take credit from the controller's report without a survey.

**Cost.** An added field in each of the two messages. A large `fallocate` waits for a survey.

**What remains.** The reservation is not stored, so a later open or another node cannot use it, and peers can take it during a fence. A second write of the same
bytes needs free space, like any overwrite.

**Tests.** `tests/reproductions/known_k23_preallocated_mapping_gets_enospc.py` and `PreallocatedSpaceIsKeptUntilItIsWrittenOrItsFileIsClosed`.
