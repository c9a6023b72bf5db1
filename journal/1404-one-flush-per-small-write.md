# A small durable write takes one flush

**Problem.** Since [entry 691](691-damaged-last-batch.md), a write waited for its batch and for a commit marker. A publish with a rename thus waited for four flushes in sequence.
Blocks of 16 to 128 KiB also bypassed the journal whenever batches took over 0.8 ms, which busy CPUs cause by themselves. That added a write, and a separate flush call.

| Option for telling a damaged last batch from a torn one | Verdict |
| --- | --- |
| A sequence number and a checksum per sector, where any invalid sector means damage | Rejected. The old contents of the ring are invalid too, on a used device and after an upgrade, so an ordinary power loss would make both replicas old copies. |
| The same, after zeroing the ring | Rejected: up to 256 MiB per disk, and a zeroed sector still passes for an unwritten one. |
| Two copies of each batch | Rejected: twice the bandwidth. |
| Only a parity page | Two flipped bits pass for a torn write. |
| **A tag and a hash per sector, of which exactly one must be right for damage, and a parity page** | Chosen. It assumes nothing about old contents. |

The parity page replaces the marker's page, so the bytes written grow only by the stamps' 2.4%. Unlike the marker, it stays in the ring.

| Damage of the last acknowledged batch | Marker | Stamps and parity |
| --- | --- | --- |
| Anything within one page | The disk is an old copy. | Repaired |
| Flipped bits or read errors in several pages | An old copy | An old copy |
| Two pages are overwritten | Undetected if they are the last one and the marker | Undetected until a successor or a checkpoint, which follows within 5 s |

A batch with data pages keeps the marker. Medium blocks now bypass the journal only if 256 KiB wait for the next flush, or a checkpoint is due.

**Measured** on three nodes of a loaded machine: flushes per `end-to-end` publish fell from 6.1 to 3.5. Journaling its 64 KiB raised the bytes written from 156 KB to between 256 and 290 KB.
The prototype gained 1.21x from the journaling and 1.06x from the single flush on busy CPUs. This version's two gains were not measured separately, and idle `end-to-end` did not improve.
