# Sparse copies were corrupt

**Found by.** An independent test with studio tools.

**Symptom.** `tar --sparse`, bsdtar and `qemu-img convert` exited with 0 and wrote wrong copies of files that `rsync -S` or a compiler had written.

**Cause.** `SEEK_HOLE` and `SEEK_DATA` were exact to the byte. Those formats describe holes in sectors, and the tools assume that the file system does
too.

**Fix.** An aligned unit of 4 KiB counts as data if it has any stored byte.

**Cost.** Sparse copies include up to 4 KiB of zeros at each end of a hole.

**Tests.** `tests/reproductions/writes/studio_sparse_archive_is_corrupt.py`, `tests/reproductions/writes/studio_qemu_img_convert_drops_bytes.py`,
`SparseFileTest.HolesAreAlignedToPages`.
