# The manual's contradictions and weakened promises

A review of release 0.3.0 listed 23 contradictions (C) and 21 promises that had been weakened (W). Each was checked against the present manual, and against the code where a page makes a claim about it.

## Corrected

| Id | Change |
| --- | --- |
| C24 | `repair.md` said that all calls work that need no unavailable group. It now names the calls behind a stalled one, and a full log. |
| C26 | The case of a node of 0.2.1 is [gone](2580-no-incarnation-below-level-3.md). |
| C30 | `membership.md` says what can take effect between a lease's end and the fence. |
| C31 | `deployment.md` said that the first replica is always local. It is preferred. |
| C34 | `posix.md` called quotas not implemented. Only `quotactl` is missing. |
| C35 | `quotas.md` said that the web page shows the paths of quotas. It hides them without its key (`test_path_of_exceeded_quota_needs_the_key`). |
| C36, C37 | `posix.md`, `space.md` and the runbook refer to the cases of snapshots, mappings and exhausted disks. |
| C39, W9 | The changelog requires a common feature level too, and the runbook has no `reload` of 0.2. |
| C40 | `membership.md` used "restarts" for a start after a crash. |
| C41 | `repair.md` names the case in which three replicas do not continue by themselves. |
| C42, W11 | A caller that is killed while its node is down was only a limit in `restarts.md`. It is now an open bug with an expected failure. |
| C43 | `caching.md` claimed a `close` without a request from Linux 5.16 on. `HandleTable` never sets `FOPEN_NOFLUSH`. |
| C44 | The sizing names the bulk threads. |

## Restored

| Id | Promise | Test |
| --- | --- | --- |
| W2, C27 | Without a failure, no file operation calls a controller. This needs feature level 4. | `ControllerTrafficTest`, `FootprintTest.FirstWriteCallsNoController` |
| W13 | The `rename` of a lock name commits the files of every process. The manual had this already. | `test_release_commits_mapped_stores_and_writes_of_other_processes` |
| W17 | Memory does not grow over cycles, and an idle node returns its free pages. The code had never lost this. | `test_26_memory_levels_off_under_churn`, `HeapTest` |
| W19 | A directory's times never decrease, at every level at which a node runs. | `DirectoryTimeOrderTest` |

C38 had been corrected before.

## What remains

| Ids | State |
| --- | --- |
| C4, C6, C20, C26, C28, C42, W1, W3, W6, W12, W15, W18, W19 (nested mounts), W20 | The promise stands, and the case that breaks it is a row of the known issues. |
| C29, C32, W4, W14 | The page states the behaviour as a limit, and other pages agree. It is less than the brief or an earlier release has promised. |
| W7, W8, W10 | Intended: a node needs root and Linux 5.15, and the level rises without a node that has long been absent. |
| W17 (sizes) | Buffers under a budget of 512 MiB, and 25 MiB of checksums, are stated as they are. |
| C33, W5, W16, W21 | Each needs a measurement that was not repeated: 600 nodes or 250 TB, reads beside a resync on real machines, pjdfstest and fsx. |
