# Tests that depended on timing or placement

**Found by** reading the newest tests on real mounts, and by repeating them beside CPU load, with delays between their statements.

| Test | Dependence | Now |
| --- | --- | --- |
| About 20 waits for a node's state | The active controller is random. If it is the paused node, a status that times out after 3 s has no nodes, and the wait raised `KeyError`. Eight failovers took 1.1 to 2.1 s. | `LocalCluster.wait_for_node_state` |
| `test_stop_waits_for_marks_that_need_lock_of_paused_peer` | It stopped one storage node while another was fenced. That left 8 groups unavailable, and the stop took its whole timeout. The `rename` would stall if it needed one of them. | Those two nodes have no disk. |
| `test_mapping_with_thousands_of_dirty_pages_*` | A peer's read does not wait for the fence of a node that has only dirty pages, so the test looked at the pages before the lease had ended. Pages that were written back but not committed would have let it pass. | It waits for the fence, and requires that the dirty pages are still resident. |
| `test_exit_is_reported_after_eviction_of_inode` | It inferred a grant from 0.5 s on the clock. A node with a late heartbeat gives none, and the test would pass. | It checks that the kernel answers a `stat` while the node is paused. |

None of these four had failed in a run. The one test that did fail showed a bug; see journal 2740.

**Wrong guesses.** `test_nested_mount_follows_rename_during_fence` does not race with the refresh after a rejoin: it failed as expected with delays of 0.3 and 2 s.
A delay of up to 3.5 s between the eviction and the kill does not change the result of the last test above.
