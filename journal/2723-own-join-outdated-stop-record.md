# A controller's own join kept its member from voting

**Found by** the check `quorum_after_restart`, in 5 of 56 runs. A controller starts after an orderly stop, another is killed 0.1 s later, and the cluster stalls.

**Cause.** A node joins independently of its etcd member. Without a quorum, a stop record counts only if the node has not joined since, because a run that was later rolled back would have joined.
The starting process's own join looked like such a run. In all six logs, the kill fell between that join and the member's start.

**Fix.** The record also counts if the map in each running member has the join of *this* process, which the map names by its random token.

**Why that is safe.** With a quorum, a linearizable read of the record suffices. That read shows that no run has deleted the record before it.
The join was committed after this process started, and so after each such deletion. A member that has applied the join has applied those too, and its record is read afterwards.
So the local read proves the same. The checksum must still match, every member that answers must have the record, and they must make a majority with this one. A crashed member has no record, and gains nothing.

An independent, model-run review found one gap in that argument: the join and the record are read in separate calls, possibly from different members. The rule is still safe, because a majority without this member has committed the join,
so each quorum that it can form has a log with all earlier commits. In nine restores on real nodes, the restored member never started with its data.

| Other option | Why not |
| --- | --- |
| Delay the join until the member has started | Each restart of a controller would stall its mount for longer, and a member that cannot start would need a timeout. |
| Use the node's installed map | In two of the six logs, the reply to the join never arrived. |
| Accept the join in `IsStoredMapDecisive`, also after a crash | That starts data without a checksum, which this case does not need. |

**What remains.** The leader can die just after it has committed the join, and before the third member has learned of that commit. If a node has installed that map, the stall remains. The known issues list this.

**What failed.** The first test made the `etcd` program exit. It passed without the fix: each attempt counts as a start, after which the node compares with its installed map.

**Cost.** None; the stored map was read already.

**Tests.** `test_stopped_controller_votes_if_another_dies_between_its_join_and_its_vote`, and `AbsentControllerTest.AcceptsOnlyStoredJoinOfOwnProcess`.
