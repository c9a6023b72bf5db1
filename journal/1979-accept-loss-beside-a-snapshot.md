# `accept-loss` left a snapshot `ready` with zeros, and could not finish

**Found by** independent, model-run tests of the operator's tools.

| Symptom | Cause | Fix | Test in `LostMetadataTest` |
| --- | --- | --- | --- |
| After the discard of a lost map page, a `ready` snapshot returned zeros. One that started between the loss and the repairs was `ready` with unreadable files. | Only the declaration of a lost group, range or log marked snapshots. | Before and after each round of repairs, the command declares a loss if a snapshot is still intact. A round that only frees unreferenced blocks does not. | `SnapshotIsDamagedAndRepairCompletes`, `SnapshotThatStartsDuringRepairsIsDamaged` |
| The command exited with "cannot repair", before it had moved the survivors. | The deleted file stayed, as a snapshot's stub or because it was open, and was reported again. | A stub's incomplete map is a `damaged_snapshot`. `fsck` still reports an unlinked open file, but the command does not wait for it. | The first, and `RepairCompletesWhileTheFileIsOpen` |

**Rejected.** A new change of the map that marks snapshots without a rejoin needs a feature level, so clusters in an upgrade would keep the bug. Omitting unlinked files from `fsck` would hide real damage from the simulation's checker.

**Cost.** With an intact snapshot, the repair of a single lost block makes every node rejoin, as that of a lost range does. All snapshots then count as damaged, also those that never had the block.
