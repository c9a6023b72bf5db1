# Review of the tests that changed after aeee1c8e

An independent, model-run review read every changed line of an existing test up to 7479d7fb, including tests that were added in that range.
"After a failure" marks a fault test whose timing or accepted results changed because it had failed. No seed was replaced, and no time limit was raised.

## Promises

`docs/promises.md` is stricter: it has one more promise, and one exception fewer.
One promise outside that page is withdrawn: a cluster of 0.2.1 can no longer be upgraded node by node to this release ([entry 2580](2580-no-incarnation-below-level-3.md)). That, and no fix, closed two known issues.

## Looser

| Test | Commit | Change | Verdict |
| --- | --- | --- | --- |
| Differential test, scenarios with programs (new) | 11b775d4, after a failure | Waits until a rejoined node has restored its program locks. | It avoids a bug of the product: a peer can overwrite the program just after the rejoin. The known issues state that, and no test shows it. |
| `test_job_that_outlives_its_mount_*[crash]` (new) | e103e0b6, probably after a failure | Waits for the watchdog's report before the next start. | It avoids a bug of the product: with a late report, `rename` publishes the partial file. The known issues state that, and `test_peer_cannot_rename_before_report_*` shows a late report. |
| `test_power_loss_under_mapping_of_new_file_*` (new) | e103e0b6, probably after a failure | Without `msync`, accepts a `rename` of the complete file as well as `EIO`. | Justified, because any `sync` on the machine saves the stores. A partial file still fails it. |
| The differential test's oracle (new) | 6fe2388e, probably after a failure | A child's `close`, whose result nobody checks, confirms no write. | Justified. A write may vanish only if the next checked flush fails. |
| `ExhaustedDisksTest.PeerCanRemove*` | ce83dd60 | The removal had to end by itself, and is now an expected failure. | It follows the fix that [keeps the data](2553-lock-release-dropped-data-on-full-disks.md), and is a cost in availability. |
| `ExhaustedDisksTest.EveryLaterCall*` | ce83dd60 | Uses an unlinked file, and no longer checks `link` and `rename`. | It follows the same fix. `LostWriteTest` checks both calls after other drops. |
| The rolling upgrade from 0.2.1, half of `test_new_commands_fail_*`, and three simulation tests of levels 1 and 2 | 6b58273e | Deleted | They follow the withdrawn promise. No test checks any longer that the program of 0.2.1 refuses a disk of format 4. |
| `test_namespace_without_process_*_on_earlier_kernel` (new) | 03f1ea1a | This expected failure is deleted, because it passed once. | Its open bug has no test. |

## As strict

| Test | Change |
| --- | --- |
| `test_late_caller_caches_nothing_past_lease`, after a failure | [Waits for the reply](2601-late-caller-test-depended-on-timing.md) before the partition, and keeps its assertion and its 6 s. The old form rejected a correct stall. In one run of each without the rules `late_callers` and `watchdog`, neither form saw a stale answer, so it guards neither rule. |
| `test_log_without_fsync_*`, `test_refused_move_keeps_log_*` | Their replacement has no waits, and adds a restart and a crash. But `cat a > b` of a new partial file was refused before, and is now an expected failure. |
| `test_release_of_lock_name_*` | An expected failure again, as at the start. Its fix was undone. |
| `test_repeated_accept_loss_*` | Keeps every assertion, and then ends as an expected failure. `test_accept_loss_on_another_machine_*` shows the same bug. |
| `GuardedWritesTest` | Drops only the assertions on a deleted list. |
| `RandomLockRun`, `LockCluster`, `FeatureLevelTest`, `MapVerifierTest`, `OpenFileLossTest`, `test_absent_workstation_*`, `test_controller_restored_with_*` | Use level 3, release 0.3.0 or a removed rule instead of an unsupported level. The seeds are the same. |
| Two tests of `test_mount_views.py` | Share a helper. The expected failure for `noexec` reads its precondition from the mount table. |

## Stricter

| Test | Change |
| --- | --- |
| The campaign's checker | A refused `open` needs an interrupted writer of that file on that node. |
| `ColdReadTest.ParentsSupply*` | Half of the memory, and 12 seeds |
| `FootprintTest` | Three tests have four seeds, and the sweep must reach both outcomes. |
| `WriteBacklogTest.LimitFollowsVerySlowDisks` (new) | A larger file, with which it fails without its fix |
| `test_started_reads_are_repeated_*` | Unlocks instead of killing the holder. |
| `test_copy_is_refused_if_loss_*` | Has no retry loop. |
| Three tests of lost writes, and `runbook_backup_before_crash_*` | Must now pass. The last runs only with `--full`. |
| `QuotaTest.FileWithTooManyLinks*`, `RemovedDiskTest.ServesNoMetadata*` | Each has an added expected failure. |
| `test_open_of_partial_file_refuses_only_a_copy`, `test_job_that_outlives_its_mount_*` (both new) | Each has one more file that must not be refused. |
