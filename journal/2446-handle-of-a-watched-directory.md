# The handle of a watched directory gave `ESTALE`

**Found by** an independent, model-run test of a gateway.

**Cause.** An `inotify` watch keeps a directory's inode while the kernel evicts its entry. `open_by_handle_at` then sends no lookup of `.`, and asks for `..`, which the node always refused.

**Fix.** The node walks the directory's current path, which connects its entry, and answers with the parent of that placement. The kernel verifies that parent by its own search for the name.

**What remains.** The path is walked once, so a handle can give `ESTALE` while a peer renames an ancestor: 3 of 710 opens in that test. A directory that gets an alias gives `ESTALE` as before.

**Test.** `test_handle_of_watched_directory_outlasts_eviction_of_its_entry`.
