# The incremental backup copied every file of the root again, and split their hard links

**Found by** an independent, model-run test of the manual's backup.

**Cause.** `diff --names` printed a changed root as `.`, which `rsync --files-from` expands to all its entries.

**Fix.** It prints another name as `./NAME` instead, for which `rsync` sets the root's attributes alone. If nothing else has changed, that is a subdirectory. A root without one has all links of its files, so `.` splits none.

**Rejected.** Omitting `.` needs a second `rsync`, and existing scripts would stop copying the root's attributes.

**Cost.** One listing of the root if only it has changed.

**Test.** `test_incremental_backup_keeps_hard_links_of_changed_root`, with rsync 3.5.0.
