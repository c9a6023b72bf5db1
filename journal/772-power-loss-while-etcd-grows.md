# A power loss while etcd grows leaves no quorum

**Found by.** Independent test of the maps on data disks.

**Symptom.** After a power loss within a second of the second member's promotion, the cluster stays at `NO_CONTROLLER`.

**Cause.** The first member's list of voters is refreshed once a second and still has one entry, so it waits while another node has data.

**Fix.** None; not attempted. An equal cluster id does not permit its start: a backup from before the growth has that id too, and would vote alone. A fix should make the first member record a learner before its promotion.

**Cost.** None.

**Test.** `maps_power_loss_while_etcd_grows_leaves_no_quorum.py` is expected to fail.
