# A write of zeros was short before Linux 6.6

**Found by** a comparison of the manual with the promises.

**Cause.** A new size zeroes the rest of its cached page, and so perhaps the data of a `write` that is not yet sent. The node could not tell those zeros
from the caller's, and accepted only the bytes before them.

**Fix.** In that case the node reads the data from the caller's buffer.

**What remains.** The write is still short for `pwritev2`, asynchronous calls, a buffer that maps a file of the mount, and a caller that the node may not trace.
`fuse_file_mmap` still gives `ENODEV` for a shared mapping of an `O_APPEND` descriptor. Avoiding that would split every append through `O_RDWR` at a page boundary.

**Test.** `test_write_of_zeros_is_complete_after_new_size_from_peer`.
