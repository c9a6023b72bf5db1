# A crash's report did not pass a broken link

**Found by** an independent, model-run test ([entry 2054](2054-move-whose-rename-a-crash-aborted.md)). With a broken link to the active controller, dropped mapped stores left no loss.

**Cause.** `wutong-exit` made one direct call to each controller.

**Fix.** If the report has not ended after 50 ms, it takes the relays of the node's saved map. A report with files is repeated for 5 s. Further files restart it, so a controller that is down delays none.

**Rejected.** A standby that forwards the report needs a new message, and helps neither with one controller nor when all of their links are broken.

**What failed.** The first version provided the relays beside the running call. Only a call that starts afterwards is watched for silence, so the search began a second late, and the lease ended first.

**Test.** `test_peer_knows_of_stores_that_node_with_relayed_controller_drops`. It and `test_peer_knows_of_stores_that_node_drops_without_returning` wait for the listing only if the log shows that the lease caused the fence.

**Cost.** With a controller down, `wutong-exit` can outlive its node by 5 s. A report that follows the lease's end leaves a window in which a peer's `rename` succeeds.
