# Checkpoints, moves and recovery

| Problem | Rejected | Chosen |
| --- | --- | --- |
| One stalled group keeps a block from going home. | Trim only up to that block's record: every later record then stays in memory, and all commits stop within seconds. | After 1 s the checkpoint includes the blocks that are not home. Only they count against the memory bound. |
| Recovery must re-replicate attachments, and a log may list a second of file data. | Rewrite every record. | A record names the sequence that was durable when it was sent, so at most 2 records are rewritten. |
| A rewritten attachment could revive data that a peer has since discarded. | Fresh versions for the rewrite. | The original versions, which the dead incarnation's horizon bound keeps above every floor. |
| The recoverer may die during the clean-up, and a discard may stall. | Discard directly, then mark the log recovered. | The discards and orphans are a transaction in the recoverer's log. A successor that finds the log empty, with its last sequence set, has nothing to do. The price: two incarnations may receive the same orphan. |
| The map has one spare group, and the old copy's group may be stalled when the next move starts. | Wait for the discard. | The checkpoint lists the retired groups. It also saves the third map change of a move. |
| A restarted node's home groups are not healthy yet. | Wait for them, or stay in a foreign group. | Open anywhere, and move home later. |
| Adjacent discards have different versions. | Join them at write-back: that raises a tombstone above a version that the lock's next holder may have written. | Join them only in the open record. |

## What was wrong at first

- The crash test of the recoverer found that an abandoned move left its spare group in the map.
- All blocks of a record had to have one version. A resync that overlaps a rewrite in place can mix
  versions, which would have cut the log short. Found by reasoning, not by a test. Records never
  change, so only checkpoints need the rule.

## Known gap

If a move's target loses a member during the copy, the next target replaces it as the spare group.
If the node then dies before that move completes, and before the partial copy is discarded, the copy
leaks.

## Measured

Five local nodes; four publish 64 KiB files at 400/s into 8 shared directories, and the fifth gets
`SIGKILL` while it publishes in a closed loop. The longest stall of a publish was 3.2, 3.2 and 3.3 s
in three runs, lease included, with no error or wrong answer on the four survivors.
