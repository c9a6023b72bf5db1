# The snapshot mount ignored `allows_other_users = false`

**Found by** an independent, model-run test of snapshots: another user read a file there that the live mount refused.

**Cause.** The mount always had `allow_other`.

**Fix.** It copies that option from the node's mount.

**Cost.** None.

**Test.** `test_mount_refuses_other_users_if_the_node_does`.
