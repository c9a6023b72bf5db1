# A disk acknowledged writes of an epoch that it had not saved

**Found by** a review of the limits. [Entry 760](760-map-older-than-the-disks.md) lists the cases, and the manual called them a limit of the fault model.

**Cause.** A node installs an epoch after 100 ms, even if its data disks have not saved it. A small write can overtake a large map, and deltas wait for their snapshot.
A disk that had made no progress for 1.25 s got no save at all, although it could resume before it went offline. If etcd then lost its majority, a takeover served those writes' disks under an earlier map.

**Fix.** The node still installs the epoch after 100 ms. A disk whose save is then incomplete acknowledges no write until it ends. A stalled disk gets each save until it is detached.

**Not chosen.** Delaying the installation until the save ends would let one slow disk delay the fences and lock handovers of its whole node.

**Cost.** None while saves take under 100 ms. Otherwise a write waits for the save that was submitted before it, and each epoch of a node with a hung disk takes 100 ms until that disk is offline.

**What remains.** A save that fails ends the wait. On a disk whose reserve is full, only an acknowledged log record can free space. Space that only the map may use would close that case.

**Tests.** `MapSaveTest`.
