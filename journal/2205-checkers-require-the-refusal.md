# The checkers only permitted `EIO` after a lost write

**Found by** an independent, model-run review. Neither checker would have noticed a partial file that got a name. The campaign's also excused every `EIO` of a `rename` in a contended tree after one interrupted create.

**Fix.**

| Checker | Rule |
| --- | --- |
| The simulation's | If a read after a crash or a failed flush shows a slot as it was before an accepted write, no later `rename` or `link` of that inode may succeed, unless it may have been emptied. A directory may be refused only if such a file may have been below it during the call. |
| The campaign's | At the end, each slow writer's file gets an `fsync` and a `link`. Both must fail, and the file must be listed, if it lacks an accepted write. Neither may fail if it was closed. No `EIO` is excused in a contended tree, whose files are never written. |

The simulation's workload has no `fsync`, so `LostWriteTest` alone covers that call there.
With the refusal removed from the product, 2 of 1,000 random seeds fail: few rename such a file and then read it. No such experiment was run for the campaign.

**Tests.** `HistoryCheckerTest.LinkMustFailIfAReadShowsALostWrite`, `RenameOfADirectoryMayFailOnlyAboveALoss`, `test_lost_write_must_fail_and_closed_file_must_not` and `test_rename_in_contended_tree_never_has_lost_writes`.
