# A late write revived a deleted block on the target of a resync

**Found by** seed 600100183: `fsck` reported `replicas_differ` beside a drain, and a later check found nothing.

**Wrong guess.** The known issues suspected `fsck`. It was right: the replicas differed, and the next resync copied the block to a second disk. A later resync from the third replica happened to delete it again.

**Cause.** A log of the block's writes and listings showed this order. Versions are the low bits of tick 0x70.

1. A lock master has version 178 of a bucket staged. Its writer then deletes it with version 189 on all replicas.
2. A disk joins the write set. The source's horizon is 1fa, so the resync copies no tombstone below that.
3. The master's repeated write of the staged version 178 reaches the new disk. That node's horizon is still 000, so it accepts the write.
4. The resync, which has already listed that range, records the floor.

Each node learns the horizon from its own heartbeats, so a target can be 0.5 s behind its source. A duplicate of any write could take the place of the staged one.
If that replica became the primary, a deleted bucket or inode would have returned.

**Fix.** From the answer to `BeginSync` on, the target refuses writes below the source's floor, as the source does. That covers merges and the refill of damaged ranges too.
The floor is only in memory: a later incarnation starts the resync again, and deletes such a block.

**Not chosen.** Waiting for the target's own horizon would add up to 0.5 s to each group's resync.

**Cost.** One lookup in a map that is nearly always empty, for each written block.

**Test.** `ResyncRulesTest.TargetRefusesVersionBelowFloorOfSource`, with and without the rule `sync_floor`. The seed passes, and takes 10 s, so it is no test.
