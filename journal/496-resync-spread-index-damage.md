# A resync copied index damage onto an intact replica

**Found by** the independent test of the storage layer. One inner index node was lost on one disk, and one file had changed while the other replica was down.
Afterwards the whole group gave `EIO` on both, with health `ok`.

**Cause.** The target marked each range that its source had lost, unless its own rows had exactly the lost digest.

**Fix.** The target first merges the range from itself and the other members of the past write sets (`MergeLostRange`). It marks the range only if they lack some write.
While an offline disk may have that write, the resync does not complete, so no disk drops its copy. A substitute no longer inherits damage: it claims only the versions after the lost ones.

**Why it is safe.** This is the merge that would run if the source were gone, limited to one range. The disks that are intact in that range must include a member
of every past write set and of the present one. The one with the highest floor is the base, and the others supply only later versions. The target raises
its floor only afterwards, so its tombstones stay until then, and an interrupted attempt leaves it a valid past member. No source drops the group while the target is incomplete.
Like the refill during a merge, it does not ask for a verified disk. A wrong result needs the damage, and another disk that was restored to a state from just before its crash.

**Cost.** If the offline disk never returns, the group stays degraded until its node is removed. Nodes of the earlier release refuse to be such a source, so that resync waits for their upgrade.

**Tests.** `tests/reproductions/disks/storage_resync_spreads_index_damage.py`, and `RandomDamageTest`.
