# Bytes that `read` copied into a mapping were lost

**Found by** an independent test of the data path. A `pread` from an `O_RDWR` descriptor into a mapped file left pages of zeros while a
peer wrote other pages of that file. `msync` and `close` succeeded.

**Cause.** A direct read pins its target pages until the reply. `invalidate_inode_pages2` detaches them from the page cache nevertheless.

**Fix.** Before its reply, the node finds the buffer in `/proc/TID/syscall`. If that is a mapping of the same mount, it stores the data with
`process_vm_writev` and reads each page back, because that call pins its page too. The request is not aborted meanwhile. This covers `read`,
`readv`, their positioned forms and `io_submit`. An earlier attempt handled only `pread`, and could write to a caller that had been killed.
An independent test of the fix found that reading back with `process_vm_readv` failed for a mapping without `PROT_READ`, so it uses `/proc/TID/mem`.

**Cost.** While any file that is open with `O_RDWR` has had cached pages, each direct read on that node reads up to five files of `/proc`. A read
into a mapping takes two more system calls per page, and cannot be killed while the mapped file is unavailable.

**What cannot be fixed.** An `O_DIRECT` read from another file system sends the node no request. `/proc` does not show the buffer of an io_uring request, of a caller that the node may
not trace, or of one of two requests of an `io_submit` for the same bytes. The node can therefore neither store those bytes nor learn of the pin, and it cannot keep the page:
`invalidate_complete_folio2` in `mm/truncate.c` ignores a page's reference count, and FUSE calls it through `invalidate_inode_pages2` on its own.

| Option | Why it fails |
| --- | --- |
| The node delays its drops | `fuse_file_mmap` drops all pages at each `mmap` of a direct descriptor, without a request. The io_uring test loses its bytes to that drop alone. |
| Cached `O_RDWR` descriptors | `fuse_change_attributes` drops all pages at each new size, and a peer's write needs a drop too. |
| Fail a read whose buffer is unknown after any drop | The node does not see the kernel's drops, nor the reads from other file systems. Reads into ordinary memory would fail too. |

**Tests.** `tests/reproductions/mappings/data_read_into_mapping_is_lost.py`, and `tests/test_mapped_reads.py`, whose cases for another mount, an untraceable caller and io_uring are expected to fail.
`pages_read_into_write_only_mapping_fails.py` covers the mapping without `PROT_READ`.
