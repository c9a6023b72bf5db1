# An append beside `O_TRUNC` left a file of zeros

**Found by** independent tests of the data path and of call histories: `: > log` beside a local appender left 1 MB of zeros, in 90
of 90 truncations. A related fault dropped a mapped store of a zero with `EIO` on a file with two descriptors.

**Cause.** With `FUSE_ATOMIC_O_TRUNC`, the kernel sends a truncating OPEN without its inode lock. While the truncation waited for its
commit, an append was buffered at the old size, and later extended the file again. For the same reason, the node forgot the kernel's
size at each truncation of a file with two handles, and then took stored zeros for the kernel's padding.

**Fix.** The flag is off, so `O_TRUNC` is a SETATTR under the inode lock, and the kernel's size stays known. Only a CREATE that finds a
peer's file still truncates; it drops what was buffered meanwhile in the step that commits.

**Cost.** One request and one flush per `O_TRUNC` of an existing file.

**Tests.** `data_append_racing_o_trunc_leaves_zeros.py`, `history_truncated_log_gets_zeros.py` and
`data_mapped_store_refused_without_peer.py` in `tests/reproductions`.
