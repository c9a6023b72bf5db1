# A power loss after a takeover left no quorum

**Found by.** Independent test of the operator's tools.

**Symptom.** The only member of the new etcd never started again, and `status` asked for a second takeover.

**Cause.** An only member does not start while another node has etcd data, and the data of the replaced etcd counted. By reading, it also stayed down if another node had saved the new generation first.

**Fix.** A member records etcd's cluster id before it votes, and reports it. After a takeover, data with another id counts as no data. That is safe because a member
records the id before its promotion, so one with another id has never voted in this etcd. An unknown id counts as before, and a later generation still keeps a member down.

The takeover also stays prepared until its node is admitted or etcd has a second member, so an earlier restart repeats it. No other member depends on that etcd, and the nodes' maps are restored as after a second `take-over`.

**Cost.** One file, and a field in `VoterReport`. A restart within a second of the admission also repeats the takeover.

**Test.** `runbook_power_loss_after_takeover_leaves_no_quorum.py`. No test covers the repeated takeover.
