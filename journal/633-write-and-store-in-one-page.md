# A local write counted as a peer's change of a mapped page

**Found by** independent tests of the known limits and of the clients. A page with both a `write` and a store failed with `EIO` after a peer's
`chmod`, and on Linux 6.1 after a fence.

**Cause.** A `write` left the page's checksum as it was. After any release of the file's lock, the page no longer matched it.

**Fix.** A `write` updates the checksum. For a part of a page it needs the other bytes, which the node reads once and checks against the old checksum.

That alone would have hidden a race before Linux 6.6. `fuse_fill_write_pages` unlocks a page before the request is sent, so the page can be
replaced by one without the data, whose write-back undoes the `write`. The node now compares each page that was filled since its last `write`
with the request, through `FUSE_NOTIFY_RETRIEVE`. It drops a page that differs before it replies, and merges its write-back. The kernel returns no bytes
beyond its size, so the last page of a growing file counts as different. An independent test of the clients found this race too: 3,996 written bytes reverted.

**Cost.** Up to 4 MiB, and one read for the first partial `write` to a cached page of a file that is open with `O_RDWR`. Before Linux 6.6, one more
request for a `write` to pages that were read.

**Tests.** `known_k24_peer_chmod_fails_mapping.py`, `programs_store_undoes_cached_write_on_debian_kernel.py` and
`clients_pause_drops_mapped_store_on_debian_kernel.py` in `tests/reproductions`, and
`test_write_back_undoes_no_write_while_peer_changes_mode`.
