# `fsck` named no path for a lost data block

**Found by.** An independent test of the package under systemd.

**Symptom.** The finding had an empty path, so the operator had to read files until one gave `EIO`.

**Cause.** The block is still listed, so its reference balanced it, and no scan selected either. The list of blocks to
compare again was also searched as if it were sorted.

**Fix.** The listing scans select each corrupt block, and the finding takes the inode of its reference. The list is
sorted.

**Cost.** None.

**Test.** `tests/reproductions/commands/package_fsck_lost_block_has_no_path.py`.
