# Former controllers did not rejoin a promoted node

**Found by.** Review of the takeover.

**Symptom.** After a takeover on a node that was no controller, returning controllers showed `NO_CONTROLLER`.

**Cause.** Their `controllers` setting lacked that node. With it, they rejoin.

**Fix.** The runbook now names them in that step. They do not follow the node by themselves: no controller has authorized its promotion, so any node could then obtain the keys' trust in etcd.

**Cost.** None.

**Test.** `runbook_former_controllers_miss_promoted_node.py` follows the runbook, and passed before too.
