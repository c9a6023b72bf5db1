# An independent check of the tests that were loosened before 0.3.0

A model that wrote none of these changes compared each commit with the present test. It ran only the cases that say so. [Entry 1870](1870-independent-check-of-the-promises.md) had checked some others.

## Strict again

| Commit | Test | State |
| --- | --- | --- |
| d77d172b | `test_release_commits_mapped_stores_*` | A third process writes in every case. |
| fcf308d6 | `RemovedDiskTest.SuppliesMetadata*` | It requires every block. |
| 9dbf2eda | `test_sendfile_has_append_that_peer_has_closed` | It calls no `fstat`. |
| 378d8494 | `MixedReleaseTimeTest` | Restored and run, as an expected failure: a cluster can still be at level 1. |

## As strict

| Commit | Change | Reason |
| --- | --- | --- |
| 48c5ed2f | A placeholder may replace older metadata. | It proves a later version, so the older one would be a wrong answer. The same version, and all file data, still count. |
| 431f4661 | The idle probe replaces a dead mount. | The node's other clients still record every error. |
| dffa242e | The fixtures wait for `data_health`. | That is the former `health`. |
| d074f28b | `crash_timeout_seconds` is 0 or 600. | 0 was the default until that commit, and 600 only removes a race with the new one. |
| e5203378 | Stops pass `--force`. | That is the former behaviour, and `test_orderly_stop.py` covers the new one. |
| a4c965f1, 3b06617d | The tests of restricted hosts are deleted. | Such a host is refused, and each refusal has a test. |
| 378d8494 | `MixedReleaseFlushTest`, two `upgrade_*` scripts and `voters_demotion_during_upgrade_*` are deleted. | The flush no longer depends on a level, and release 0.2.0 is refused. |
| d4e0b516 | `FeatureLevelTest` is moved. | Its assertions are the same. |
| 0973fd5b | Seven preallocation tests are rewritten. | Their successors require the space to outlast a close, a fence and a drain, which the old ones let end. Only their names were compared. |
| 43be006a | A `close` after an unmount | Its result is asserted, not ignored: `ENOTCONN`. |
| 1037b6d7, 8aa6b4f6, 4a54ec9c, 585c3122, 91cfbf94, 414986f9, 1fb568be, f8556d90 | Set-ups | Each reaches the same case, and keeps its assertions. With several seeds, all must pass. 414986f9 also counts the third flush that its fix added. |
| 2cb3ddd7, c0fd78e2 | Two tests run alone. | Their own checks are unchanged, and the loss that their overlap found has its own tests. |

## Still looser

| Commit | Test | Why the strict form is not restored |
| --- | --- | --- |
| 51a0bbcd | `test_write_back_fails_*`, and two `guards_exited_*` scripts whose peer now only reads | After a fence, a store into another page of a changed file is refused with `EIO`. A fix needs a version for each range. |
| 77b61590 | The campaign gives up an unreadable log. | That is a listed limit. The campaign still requires all else afterwards. |
| 0973fd5b | `RemovalsThatKeepInlineData*` | The removals still stall. The test asserted that they do, and is now an expected failure. |
| 6de7e5ae | The outage of a full cluster has 2 minutes for each file. | It detects a stall sooner, but no longer bounds the sum, which depends on the seed's number of files. |
| cb1a2840 | `PriorityPolicyTest.LoopsThatWait*` | Run: a `wait_share` of 0.3 gives 0.52, against the former bound of 0.3. The test now bounds that case by 0.55. The policy was changed on purpose. |
| 22dae400 | `test_started_reads_are_repeated_*` kills its holder. | Run: the unlock succeeded in 22 of 22 runs, but gave `EIO` in 9 of 10 when the test's pause of the holder's node took 3 to 8 s longer. A lock can end in such a pause, so the strict form depends on the machine's speed. |
| b35153ea | A test of mount views skips if it misses its race. | It had that skip from its first commit, and a skip is reported. |
| 340a82c9 | The reproductions of open bugs run only with `--full`. | They cannot fail, but an unnoticed fix stays listed. |
