# `fallocate` reserved no space

**Found by** an independent test of the known limits. A program preallocated and mapped a file, a peer filled the cluster, and `msync` gave `ENOSPC`.

**Cause.** The call only checked that the space was free.

**Fix.** The node reserves the range until it is written, punched or truncated, or the file's last writable descriptor there is closed. Surveys count it as
credit. Heartbeats carry it too, because peers take credit from the controller's report without a survey.

An independent test of the fix found two false `ENOSPC`. A peer's writes into the range counted twice, so the reservation now ends when the node gives up the
file's lock. And one request for credit could not get all free space, so it is taken in up to eight steps.

**Cost.** An added field in each of the two messages. A large `fallocate` waits for a survey.

**What remains.** The reservation is not stored, so a later open or another node cannot use it, and peers can take it during a fence. A second write of the same
bytes needs free space, like any overwrite.

**Tests.** `known_k23_preallocated_*` and `appends_fallocate_*` in `tests/reproductions`, and `PreallocatedSpaceIsKeptUntilItIsWrittenOrItsFileIsClosed`.
