# How many records are in flight

`close` waits for one log record, and each record costs a flush on every replica. More records in
flight shorten the wait behind an earlier one, but split the same transactions over more flushes.

Measured with `wutong bench suite MOUNTS hot-directory --seconds 1.5 --threads 8 --keep` on 4 local
nodes, three alternating runs. The 32-core machine was also compiling (load average 33 to 39), so
the rates are noisy; the group commit factor is node 0's.

| `kMaxRecordsInFlight` | Files/s | p50, ms | Transactions per record |
| --- | --- | --- | --- |
| 1 | 6,384; 2,688; 2,993 | 3.7; 10.7; 9.8 | 6.7; 8.3; 7.4 |
| 2 | 5,375; 2,865; 3,277 | 4.8; 9.8; 8.6 | 4.1; 5.3; 5.0 |
| 4 | 4,599; 2,779; 2,593 | 5.7; 10.2; 10.9 | 3.6; 3.8; 3.8 |

The rates do not separate 1 from 2; 4 was below 2 in every run. The choice is 2, because a record
with megabytes of attachments, or a real network's round trip, would otherwise delay the next
commit in full. That reason is not measured. 1 needs about 35% fewer flushes per transaction, so try it again
when many nodes share one disk.

Write-back is lazy: in each run, 3,000 to 7,500 transactions of one node caused 8 home writes.

**Later, on a quiet machine with 16 nodes, 4 won** and replaced 2: see 090-publish-path.md.
