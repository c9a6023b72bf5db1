# A frame went to local disk through a symbolic link

**Found by** an independent, model-run test; it remained after [entry 1976](1976-subdirectories-of-the-local-directory.md). A link takes no immutable attribute, and its target is not the node's to change.

**Fix.** The reservation renames each link to `.wutong-disabled-link.NAME` in its own directory, and logs that. The old name is then absent, and cannot be created. `wutong umount` renames it back. No rename replaces an entry.

**Rejected.** Deleting the link loses what an administrator made. A mode of 0 on its directory does not stop root.

**Cost.** The directory is mutable during those renames. After `chattr -R -i`, or `wutong umount` of release 0.3.0, the links keep the prefix. A name of over 233 bytes has no room for it, and gives the former warning.

**Test.** `test_reservation_prevents_write_through_link_in_local_directory`, formerly an expected failure.
