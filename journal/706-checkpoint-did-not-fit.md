# A checkpoint that did not fit stalled its log for good

**Found by** the simulation, in seed 100002456, which fills disks with inline files.

**Symptom.** Calls on one node never returned, even after the files had been deleted.

**Cause.** Home writes were slow, so a checkpoint included 4 MB of blocks, and the log's disks had no room for it. The blocks went home soon afterwards, but the write kept its contents, and no record could be trimmed.
A burst of concurrent calls could also make a record of 4 MB, whatever the size of the disks.

**Fix.** A checkpoint that is still being written after 1 s starts again without its blocks once they are home. It uses the same slot, so the durable checkpoint stays intact.
Records wait for a checkpoint beyond 1/32 of their smallest disk, and one record takes half of that.

**Cost.** More checkpoints on disks under 512 MiB.

**Test.** `WriteAheadLogTest.CheckpointThatDoesNotFitShrinksOnceItsBlocksAreHome`, and that seed for the size of records.
