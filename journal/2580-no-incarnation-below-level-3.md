# No incarnation runs below feature level 3

**Found by** the review of the known issues. Two rows listed wrong answers that only a node of 0.2.0 or 0.2.1 causes: torn appends, directory times that decrease,
an overwritten program, and readable survivors of a loss. A node did not have to run for that. A stopped controller of 0.2.0 kept every other node at level 1.

**Cause.** Levels 0 to 2 were both a property of stored data, which must open for ever, and a mode in which nodes ran. About 25 checks chose between two behaviours,
and directory times had a second protocol (`exclusive_settling`).

**Fix.** The two meanings are separate. A stored map may have any level, but this program runs only at 3 or 4.

| Who | Rule |
| --- | --- |
| An active controller with a map below level 3 | Renews no lease of a program below level 3, and refuses its join. Once those incarnations are fenced, it raises the level to 3, whichever nodes are absent. It admits nobody before. |
| A joining node | Exits with the upgrade step if the map is below level 3 and the controller is of an earlier release. |
| The successor in a restart | Refuses a level below 3, so the node of 0.3.0 keeps running. |

Every check for a level up to 3 is gone. The code that reads old data stays: the format migrations, the upgrade barrier of 0.1, `DirectoryTime::Kind::kUntracked`,
`are_survivors_moved`, and the map verifier's check for maps from before level 2. Three fields of messages stay because 0.3.0 reads them.

**Options that lost.**

- *Only refuse old programs, and keep the rule that raises the level.* One absent controller of 0.2.1 would hold the others at level 2, so no code could go.
- *Raise the level at the controller's start.* An old node whose lease has not expired would use the second time protocol beside the first.
- *Make the new controller resign when it hears an old node.* With one controller, the old nodes would ask to rejoin and be refused anyway. With several, the new
  node's own join is refused first, and its process exits.

**Cost.** An operator who starts this release on a majority of the controllers of a running 0.2.1 cluster stops the other nodes, and cannot return to 0.2.1. No data is lost.
After a stop of all nodes, the first join waits for the fence of every old incarnation, and not only of its own: 3 s after a kill.

**Tests.** `test_node_is_refused_at_feature_level_2_and_can_return` and `test_upgraded_controllers_fence_and_refuse_node_of_0_2_1` use the released programs.
`test_upgrade.py` and `test_cluster_image.py` open the killed clusters of all four formats. `FeatureLevelTest` has the rule.

**A wrong guess.** The second test first gave its old node a disk. That node is fenced in one epoch with the three killed ones, so its groups wait until it is upgraded, as after any crash of both replicas.
