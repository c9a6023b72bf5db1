# What one damaged page may cost

**Problem.** Any read error or index checksum error stopped the whole store. If the partner died next, a group was lost for one sector.
A lost index page is worse than a lost block, because nothing says which blocks it had, and "absent" would be a false `ENOENT`.

| Option for an index page | Outcome |
| --- | --- |
| Mark the replica incomplete, and resync | Not built. It fails when it matters: on the last copy, and when both replicas have a damaged page. |
| One copy, refilled from another replica | Built as the second line. On the last copy it loses about 30 blocks for a leaf, and the group for a root. |
| Two copies on the disk | Chosen. One sector then costs nothing, even on the last copy. An estimated 15 GB of 3 TB at the design size. |

Two copies alone were not enough. The simulation flips a bit in 20% of a disk's pages at once, which hits both copies of 4% of the nodes.

## Damaged ranges

The parent's summary says exactly what was lost: first and last number, newest version and digest.

- **The version** makes every later write in the range trustworthy. It also says when a refill is safe: once the horizon has passed it, no lost
  write can be staged here alone, or still be on its way to the source. The first design used the store's highest version instead, which
  would have delayed every repair, also of a page that was months old.
- **The digest** was added after this execution came up: B reboots, A loses a leaf, and B resyncs from A. B must inherit A's damage, or it would
  answer "absent". But that would discard the only good copy. B now inherits it only if its own rows have another digest.
- In a merge, a source's damage is ignored if a disk that was already merged is in all of its past write sets.

## The journal

A damaged batch with a successor used to refuse the disk. Cutting the journal there would lose the later batches for nothing, so replay skips it.
That leaves a hole below the write counter, so the counter restarts at 0, and the controller treats the disk as an old copy. No new map state was needed.
Without that rule, `LastReplicaThatDropsABatchServesNoOldContents` serves the group from the incomplete disk. Floors after the hole are dropped too, because they claim completeness.

A damaged last batch cannot be told from a torn one. Dropping it lowers the counter by one, which the controller notices if it knows the higher value.
If it does not, the disk is unverified, and a merge waits for another member.

## Failed or damaged

A count of errors cannot separate a dead disk from a scratched one, and a wrong "failed" takes last copies offline. So the store asks the superblock:
while one of its three copies is valid, the disk lives.

## What failed

- The checkpoint that a bad copy started could run before the good copy had been read, and missed the node. It showed only after the superblock's reads became concurrent.
- A write to a full host is often short, and has no `ENOSPC`. It is retried like one that has. A flush that fails is not, because it may have dropped earlier writes.
- `fsck` stopped with an error at a block that was corrupt on every replica, and so did every later `accept-loss`. It is now a finding.
