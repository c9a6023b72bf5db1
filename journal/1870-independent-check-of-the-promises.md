# The independent check of the promises

**Problem.** The authors of each feature had written its tests. A model that wrote none of the product listed the promises, recorded what clients sent and got back while
nodes failed under load, and checked the record. It did so on 5c546f7, and again on the final source, abe4a50c.

All runs used four cores of a shared machine with Linux 7.3, mostly two clusters at once. So they say little about time, and nothing about separate machines.

## The checks

| Check | What it does |
| --- | --- |
| Campaign | `scripts/campaign.sh run`: one fault at a time, with snapshots. |
| Audit | A second recorder and checker, outside this repository. It has overlapping faults, killed clients, and renames before the `close`. |
| Features | The campaign's clients and checker on six nodes, one of them ephemeral. Faults: maintenance and a kill of two nodes; two restarts at once; a restart beside a kill or a pause; a kill during a restart; a kill beside a demoted node; a kill of a `wutong-disk` process. A quota is set or removed before each fault. |
| Power loss | Two or three disks with volatile caches keep 0 to 97% of their unflushed sectors, under publishes, unlinks and `O_DSYNC` appends. Four busy loops make the `wutong-disk` processes do the durable writes, which their counts of write calls confirm. With disks that ignore flushes, the check fails. |
| Crash | Processes keep running across kills and restarts of their node. Each success must hold exactly once. |
| Ephemeral | A paused ephemeral node is deleted, and then resumes with an open reader and an unclosed write. |

## Promises and results

| Promise | Source | Checks | 5c546f7 | Final |
| --- | --- | --- | --- | --- |
| After `close` or `fsync`, a file survives the loss of one machine. | Brief, P1 | Campaign, audit, power loss | Held | Held |
| An `open` after a peer's `close` reads the closed contents. Names are as current. | Brief, P2 | Campaign, audit | **Broken**: finding 2 | Held |
| Create, unlink and rename are atomic. No block is shared or orphaned. | Brief, P3 | Contended trees, `fsck --data` | Held, apart from finding 2 | Held |
| A node without a lease changes no block. | Brief, P4 | Pauses and partitions in the campaign and the audit | Held | Held |
| A node that is cut off returns no stale data. | Brief, P5 | The same | Held | Held |
| Name changes are durable on return. A `rename` or `link` first commits the file. | P6, write-back.md | Audit, power loss | **Broken**: finding 1 | Held |
| An old or empty disk catches up first. | P7 | Campaign, audit | Held | Held |
| An open file stays readable when it is replaced. | P8 | Campaign, audit | Held | Held |
| A `write` is durable within 5 s; `wutong interrupted` lists unclosed files; file locks exclude. | promises.md | Campaign, features | Held | Held |
| Nodes without a fault see no error. | promises.md | Campaign, audit | Held | **One `ESTALE`**: finding 4 |
| They stall for under 6 s when one machine fails. | promises.md | Reported by each run | 5.9 s at most | 4.4 s at most; more under ASan |
| A restart fails no call, and keeps descriptors and locks. | restarts.md | Campaign, features | **Broken** for snapshot mounts: finding 3 | Held |
| A crash fails only writers, lock holders and changes in progress. | restarts.md | Audit, crash | Held | Held |
| A snapshot is a cut, and never changes. | snapshots.md | Campaign, features | Held | Held |
| Quota usage equals a walk, whatever has failed. | quotas.md | Features | Held | Held |
| Nodes in maintenance can be powered off. | maintenance.md | Features | Held | Held |
| An ephemeral node's files are durable, and a deleted one answers nothing. | maintenance.md | Features, ephemeral | Held; its deletion on 87c5eaa7 | Held |
| A slow node is demoted, and gives right answers. | slow-nodes.md | Features | Held | Held |

Not checked here: the brief's three failures at their scale, `EDQUOT` and its 20 s, the snapshot schedule and `diff`, three replicas, Linux 6.1, security and the runbooks.

## Runs

| Source | Run | Calls | Result |
| --- | --- | --- | --- |
| 5c546f7 | Audit, 24 overlapping faults | 423,426 | Findings 1 and 2 |
| 5c546f7 | Features, 17 faults | 343,513 | Finding 3 |
| 5c546f7 | 8 power losses | 7,341 | Clean |
| 262c262 | Campaign under TSan, twice | 134,783 | A hang, see below; then finding 3, and no data race |
| 3175e2a1 | Campaign under ASan and UBSan, 7 faults | 146,349 | Clean |
| aab45be6 | Audit, 23 single faults | 456,024 | Clean; stalls of up to 4.3 s |
| 87c5eaa7 | Audit of trees, assets and killed clients; features | 347,428; 165,551 | Clean |
| 38d55ff4 | Campaign and audit | | Void: the host's disk filled up. |
| Final | Audit, 13 overlapping faults | 211,170 | Finding 4 |
| Final | Campaign, 7 faults | 107,252 | One false violation: finding 5 |
| Final | The same seed with the corrected probe, 3 faults; another seed alone on the cores, 7 faults | 64,891; 188,717 | Clean |
| Final | Features, 9 faults | 111,804 | Clean |
| Final | 6 power losses | 5,395 | Clean |
| Final | Campaign under ASan and UBSan: a partition, restarts of all nodes, a total crash | 53,922 | Clean |
| Final | Campaign under TSan: a partition, an erased disk, a stop, a total crash | 38,364 | Clean, apart from the reports below |
| Final | Crash, 10 kills; ephemeral; the scripts of findings 1 to 3 | | Clean |
| Final | 8 restarts of a node that shares one CPU with three busy loops | | At most 2.6 s each. Before abe4a50c, the script did not finish one in 100 s; I did not trace why. |

## Findings

1. **A rename published a file whose writes a crash had dropped.** A process wrote, its node crashed, and it renamed the file before the `close`. Peers then read an empty file in place of the old one.
   The campaign always closes first, so it could not see this. Fixed in 57b5aa73.
2. **A false `ENOENT` after a peer's `close`.** A directory's rename waited for a peer's refresh after its commit, and another peer replaced the directory. A path walk that slept on the target's parent then
   used the moved entry with its old timeout. It is the mistake of entry 1740 again: a suspension between a change and its record. My first script missed it, because a cached absence of the target blocked
   the parent; without that, it failed 6 of 6 times. Fixed in 62d6458f.
3. **A snapshot mount failed during a restart of its node**, with `EIO` and `ESTALE`. Fixed in c0b90c24 and c3dd6a3f.
4. **A `rename` gave `ESTALE` instead of `ENOTEMPTY`**, once in the audit's 1.4 million calls, without an effect. Peers had replaced its target twice, the second time with the source's parent. That probably used up the kernel's one retry.
   38 rounds of that race did not reproduce it. It is a known issue.
5. **The campaign's idle probe kept a dead mount.** A node returned too late for its mount, and the probe's first call came 8 s after the fault, with `ENOTCONN`. The probe now checks its directory while it waits. The checker is unchanged.

## Reports that were not bugs

| Report | Explanation |
| --- | --- |
| 93 `EIO` in the audit, which predates the mount that survives a crash | Each was on a file that its client was writing when its node was killed. |
| Two `ESTALE` on faulty nodes, and one order that then seemed impossible | A peer had removed what the recorded operation had just opened. The record does not show which of its system calls failed, so this is inferred. |
| A short append | `umount -f` aborted the connection between its two requests. |
| A quota lacked six files | They were hard links, which count where they were last linked. |
| Two nodes hung under TSan | Probably the sanitizer: with `log_path`, a worker opened the report in its own descriptor table, and the main thread wrote to that number. On the two other nodes, it was the pid file. The same seed had no hang without `log_path`, so `test_data_races.py` now reads the nodes' logs. |
| TSan: thread leaks, and races on descriptors and in cpp-httplib | A watchdog exits without joining its page droppers. The races are the two kinds that `test_data_races.py` ignores. |

Not traced: after two simultaneous restarts on saturated cores, health took 62 s to become `ok`, while no call waited for over 2 s. Twelve other such restarts took at most 16 s.
A re-imaged node once took 91 s too, and a stopped one 88 s under TSan, each beside a second cluster.
Under ASan, on saturated cores, a call waited for 9.7 s during the restarts.

## Review of changed tests

| Change | Verdict |
| --- | --- |
| 262c262, rename onto an ancestor | 216 renames among nested files and directories, with each flag, equal the local disk's. Its change of the lookup policy has no deterministic test. |
| `SnapshotTest.CleanerFindsAHistory*` | As strict: it must still fail without its rule. Its writes no longer race with the deletion. |
| `tests/reproductions/lib/harness.py` | As strict: a timeout, an exception or a dead child never exits with 0. |
| 0b8fc87, `EIO` on a lock descriptor | It follows the crash contract: only for a descriptor from before the end of its own node's crash, which the client then closes. |
| 57b5aa73, `EIO` from `rename` and `link` | Slightly wider than the contract: during its node's crash, it also excuses a closed file. |
| d21eb768, an unreadable checkpoint | It widens the one stall that the simulation exempts, and that is a known issue. Every safety check remains. |
| 5d51dd0e, `kill_nodes` waits for the watchdog | Narrower: no test kills a node before its watchdog has started. The audit does not wait. |
| The probe of finding 5 | Mine. A script that replaces an idle probe's mount fails without it. |
| All others since 5c546f7 | New, or as strict |
