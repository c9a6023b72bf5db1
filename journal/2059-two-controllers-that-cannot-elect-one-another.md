# A stop was approved although the other two controllers had no link

**Found by** independent, model-run testing. With all packets dropped between the two followers of etcd, health stayed `ok`. `node ok-to-stop`, `stop` and `maintenance` of the third
exited with 0, and the whole farm then stalled with `NO_CONTROLLER`, in 3 of 3 runs.

**Cause.** The [gate](2012-one-departure-gate.md) counts the controllers that vote. Both followers vote through the leader, and relays hide the link from Wutong's own calls, but etcd's connections are not relayed.

| Option | Verdict |
| --- | --- |
| Use the relayed peers of the heartbeats | On paper. Two standby controllers without disks never call each other, and a firewall can block only etcd's port. |
| Report each member's connections, and search for a connected majority | On paper. Exact, but the status, the gate and the warnings would each need the graph. |
| **One end of a broken link reports that it does not vote** | Chosen. The voters that remain all reach each other, so each existing count is right. |

**Fix.** Each second, a controller reads `etcd_network_active_peers` from its own member. If that lacks a voter with a lower address, it asks the members that it does reach. If one of those has that voter
in three consecutive checks, the link is broken, and the voter is not merely down. Only the heartbeat changes: the member keeps running, and its node still saves each epoch.

**Cost.** One local request a second on each controller but one. A stop of the end with the lower address is refused too, although it would be safe. The first 8 s of the fault are unnoticed.

**Test.** `test_controller_that_connects_two_others_may_not_stop`.
