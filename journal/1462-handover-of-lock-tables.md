# A running master hands over its lock table

**Problem.** A new master waited for a report of every incarnation. One paused diskless node turned an orderly stop of 0.13 s into 2.1 s, and every demotion would wait for the slow node itself.

| Option | Verdict |
| --- | --- |
| The old master makes its staged blocks durable, and stores its table, as for a fenced holder | On paper: it waits for the disk that may be the reason for the move. |
| A stopping node first loses its master roles in an epoch of their own | On paper: one more epoch and wait per stop. |
| It sends the table and the staged blocks, which the successor stages again. A stopping node sends them after it has released its lease, to every complete replica. | Chosen. The reports still run, so any failure of the handover only costs time. |

## Safety

1. **The table is final.** Its master has installed the later epoch, or has released its lease for good. It grants and stages only as the primary under a lease.
2. **It has every right that a client believes it holds.** A grant is recorded before it is sent, and a release is sent after the client has dropped the right.
3. **No released state is missing.** A release is handled only after its block is staged, and the staged blocks are listed after the holders. If a release or its block was lost, the entry remains
   until the client's report, which follows its home writes.
4. **No master lies between.** The receiver accepts a table only if the group's primary changed in the epoch directly after its last map, and that map named the sender's mastership.
5. **An entry may be stale, so its client gets no grant before its report.** Its requests are postponed. It can have dropped a revoke, so the report cancels them, and a read waits for the report instead of collecting.

The staged blocks must come from the mastership's own disk. After a move between two disks of one node, the node's current replica would have listed none.

**Who attacked this.** So far only the random runs of `lock_test`, which now hand over at every move, and the fault campaign. No second reader has.

**What remains.** After a master's crash, a silent client still costs its lease. File locks have their own masters, which still wait for every report.
