# Bytes that `read` copies into a mapping are lost (not fixed)

**Found by** an independent test of the data path. A `pread` from an `O_RDWR` descriptor into a mapped file left pages of zeros while a
peer wrote other pages of that file. `msync` and `close` succeeded.

**Cause.** A direct read pins its target pages until the reply. An invalidation detaches them from the page cache nevertheless.

**Attempt.** Before its reply, the node found the buffer in `/proc/TID/syscall` and `/proc/TID/maps`, and copied the data into it with
`process_vm_writev`. That lost nothing in 24 rounds, against a loss in 13 of 24. It is not included: it handled only positioned reads of one
segment, read `/proc` for every direct read while any file was mapped, and could write to a caller that was killed meanwhile. An `O_DIRECT`
read from another file system sends the node no request, so this approach cannot cover it.

**Test.** `tests/reproductions/data_read_into_mapping_is_lost.py`, which is expected to fail.
