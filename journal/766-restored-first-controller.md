# A restored first controller voted alone

**Found by.** Independent test of the operator's tools.

**Symptom.** The first machine's system disk was restored from a backup made before the others joined. Its member formed a second etcd, and the node never joined.

**Cause.** Nothing on that disk named another node or its key.

**Fix.** The node takes the controllers and a later keyring from the map on its data disks (760), finds their quorum and catches up as a learner. While one of those controllers does not answer,
its member does not start alone. A disk with a map also ends the permission to bootstrap.

A first machine without a current data disk has exactly the state of a new cluster, and cannot authenticate the nodes that call it. It serves nothing, and must be re-imaged.

**Cost.** A new cluster's etcd starts after its node has opened its disks, or after 10 s.

**Test.** `operator_restored_first_controller_founds_second_cluster.py`.
