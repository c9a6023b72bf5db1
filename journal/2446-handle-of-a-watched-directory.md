# The handle of a watched directory gave `ESTALE`

**Found by** an independent, model-run test of a gateway.

**Cause.** An `inotify` watch keeps a directory's inode while the kernel evicts its entry. `open_by_handle_at` then sends no lookup of `.`, and asks for `..`, which the node always refused.

**Fix.** The node walks the directory's current path, which connects its entry, and answers with the parent of that placement. The kernel verifies that parent by its own search for the name.

The same test saw `ESTALE` in 3 of 710 opens while a peer renamed an ancestor, because the lookup of `.` walked the path only once. It now walks it up to 16 times.

**What remains.** The lookup of `..` still walks once, so a watched directory can give `ESTALE` during such a rename. A directory that has an alias gives `ESTALE` as before, now after 16 walks.

**Tests.** `test_handle_of_watched_directory_outlasts_eviction_of_its_entry`, `test_handles_of_directories_open_while_peer_renames_their_ancestor`.

**Cost.** A handle whose path keeps changing takes up to 16 walks before its error.
