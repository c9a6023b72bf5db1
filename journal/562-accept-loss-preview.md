# The preview of `accept-loss` omitted files

**Found by.** An independent test of the operator's runbooks.

**Symptom.** `--dry-run` listed no path, and the confirmed command deleted 150 to 190 files.

**Cause.** The scan skipped the groups that were waiting for their merge, which held the entries of the lost files.

**Fix.** The assessment waits until every unavailable group is lost or unverified, and starts again if that set changes
during the scan. After two minutes it fails.

**Cost.** The command can wait for the merge delay of 30 s.

**Test.** `tests/reproductions/disks/operator_dry_run_omits_files_that_are_deleted.py`.
