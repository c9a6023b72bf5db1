# Votes in a replaced etcd made health `ok`

**Found by** one failure of `test_controllers_from_before_takeover_rejoin` in a full test run.

**Symptom.** Health was `ok` 0.2 s after two former controllers had returned from a takeover, although the new etcd had one member.

**Cause.** Their nodes joined the new generation while their members still had a quorum in the old etcd, and reported that they voted.

**Fix.** The status counts no more votes than the active controller's etcd has voters.

**Cost.** Health returns to `ok` up to a second later after a learner's promotion.

**Tests.** `ClusterStatusTest.VotesInReplacedStoreDoNotCount`.
