# A later map arrives after a takeover with a new key

**Problem.** `commands_backup_before_all_new_keys_*` and `commands_backup_before_upgrade_*` failed in 4 of 24 runs with 12 copies on four cores.

**Cause.** The node that takes over starts alone, and restores its own map. If it was the first to leave at the last shutdown, another node has a later one.
Once that node had its key and started, the controller waited 30 s for the maps of the remaining nodes. It accepts no key meanwhile, so the next `node rekey` timed out after 15 s,
and that node never started. With the first node stopped first, the old steps failed in 2 of 2 runs.

**Wrong guess.** The rule of entry 1460 was suspected, because `status` showed `CONTROLLER_NOT_VOTING`. That was only the second etcd member, which waits for the third.

| Option | Verdict |
| --- | --- |
| Accept keys during the wait | On paper: the later map may have revoked the token's issuer, and the controller commits no epoch until it has chosen a map. |
| Let `node rekey` wait longer | On paper: the first two nodes then write, and a third with a still later map makes two histories. |
| Replace all keys first, then start the nodes together | Chosen, in the runbook and the command's output. The controller waits for nobody while the keys are replaced. |
| Also admit none of them until all have asked, or for 30 s | Chosen. Otherwise the order of their requests decides whether there are two histories. |

The second wait applies only if the takeover replaced the node's key. In any other takeover, all nodes can start beforehand, and it would delay the second node of a cluster that has lost its third.

**Result.** 13 of 13 runs pass under the same load. The first script now always gives the node that takes over the oldest map.
