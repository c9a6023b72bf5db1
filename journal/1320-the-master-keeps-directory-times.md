# The lock master keeps a directory's time

**Problem.** Any node settled a directory's time by taking X. On 400 machines, a burst with markers caused 16,962 settlings, and publishes of over 8 s.
One client with 200 ms of delay stalled all writers for up to 19 s. And a holder of S reported the stored time while a holder of IS still estimated.

A constant time and an advancing one must never be reported together. So some `stat` has to wait; the choice is for whom.

| Option | Verdict |
| --- | --- |
| Back off, or cancel the request for X when a writer arrives | On paper: each attempt still revokes every holder, and the decreases remain. |
| Ask the master for each `stat` | On paper: one call per path walk, and so per file. |
| Leases on estimating | On paper: a lease that is short enough for `tar` costs a round trip per publish. |
| Readers take IX to estimate | On paper: they keep each other from S. |
| Permits from the master, which it ends with ordinary calls | Chosen. A `stat` waits only for the master. |

| `DirectoryTimeBurstTest` | Revokes, before; after | Calls at the busiest node | Settlings |
| --- | --- | --- | --- |
| 24 nodes | 1,012; 112 | 1,473; 565 | 24; 2 |
| 96 nodes | 16,872; 442 | 20,338; 1,795 | 104; 2 |

On 400 real nodes of one 32-core machine, 128,000 files with markers, in three alternating runs. "After" (50a33fe) also has the other fixes since 0870ca8.

| | Directory revokes | Settlings | Files/s | Longest publish, s |
| --- | --- | --- | --- | --- |
| Before | 12,944; 9,039; 10,615 | 25,124; 1,045; 1,102 | 7,903; 8,852; 9,197 | 2.5; 2.0; 1.9 |
| After | 894; 1,287; 895 | 3; 3; 2 | 10,063; 9,928; 9,353 | 1.6; 2.0; 1.5 |

So settling was a small part of the lost rate. The same two builds on 16 nodes, per second, in runs of 3 s:

| | `end-to-end` | The same, busy | `hot-directory` | `assets` |
| --- | --- | --- | --- | --- |
| Before | 4,294; 4,989; 4,937 | 966; 1,037; 1,008 | 18,365; 19,885; 19,215 | 25,506; 32,948; 32,591 |
| After | 4,406; 4,535; 4,485 | 1,053; 864; 1,063 | 18,113; 18,515; 17,683 | 28,801; 30,759; 29,234 |

**Wrong guesses.** The first version of the test left the parent inline, and had 6,474 revokes on 96 nodes (before: 11,735). Those are not for its time: a
revoke for a reader does not stripe a directory, so each of the first 64 markers takes X from all pollers. That remains.
An excess of scans was first blamed on the master, which now caches a settled time. They were the barriers behind the releases of IX, which are now reads.

**Cost.** One call per node and unsettled period, and two log records of the master. Idle holders keep IS, so a later sole writer gets SIX instead of X.

**What remains.** Below feature level 3, the old protocol and its decreases. By reading, a holder of S can also keep an earlier time until the next
settling, if the level rises or the master changes while a time block is being staged.
