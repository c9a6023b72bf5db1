# Evictions within one lease

**Problem.** A cut link stalled other nodes for up to 6.3 s on real processes. The steps ran one after another: up to 1 s to
start a probe, 1.5 s for it to fail, 1 s to collect reports, and 3.15 s for the lease. Only kills and pauses had a test of the bound.
A test of 13 kinds of fault, on a network with TCP's backoff, showed two more kinds over it.

| Longest call on another node, 24 simulated seeds each | Before | After |
| --- | --- | --- |
| Cut link | 7.0 s | 4.3 s |
| Cut link, one direction | 12.1 s, on the evicted node after the repair | 4.3 s |
| Hung disk | 9.0 s | 4.6 s |
| A node receives nothing | 8.5 s | 4.5 s |
| Kill, power loss, pause, isolation, empty or old disk | 4.3 to 4.7 s | 3.4 to 4.1 s |

These include the model kernel's blocked notifications, of 1 s each, and the second column has other changes too.

**Options for the link.**

| Option | Why not |
| --- | --- |
| The evicted node gives its lease back | Its kernel caches until the lease's end. |
| Shorter probe timeouts | A busy node or a slow first connection is evicted. |
| No renewal for the most reported node, from the first report | Short reports by different peers add up to the fence of a busy master. |
| **Both leases count from the start of the oldest report that still stands** | Chosen. |

A report now starts with its probe, and is withdrawn by any response. A shortened lease fences nobody by itself: the eviction still
needs 2.5 s of silence between two nodes whose heartbeats arrive, as before, but by then the lease has almost run out. The price is
that the end which stays may be without a lease for a few tenths of a second.

On real processes, 16 cuts of one link stalled the others for at most 4.2 s, and one-way partitions for at most 4.3 s.

**The 13.7 s stall** of journal 076 was not reproduced as such, in 18 erased or rolled-back disks on that code (at most 3.4 s).
Its guessed cause does exist: eight cuts of 3.1 to 3.5 s each evicted a node around the time of the repair, and that node's calls then stalled
for 7 to 37 s on a working network, because it could not rejoin for 10 s, doubling. The campaign attributes such a call to the next
fault if they overlap. An evicted node now rejoins as soon as the peers of its reports answer its probes, and not before, so a
link that stays cut stalls the others once and not every 160 s. The same cuts then cost it 3.9 to 4.3 s. A second and third
eviction of one node cost it 6 and 8 s; that delay now applies only to evictions within a minute.

**A hung disk** was noticed after 5 s. Lowering that would evict a disk that is merely overloaded, so the new limit of 1.25 s applies
only while no request at all completes.

**What failed.**
- Ending renewals after 0.7 s without use, not 3 s, exposed a deadlock: if those renewals were lost with their connection, the node
  could never use one. A cut of 1.3 s fenced it, once in 1,536 runs. Any answer now counts.
- `KeepsNodesThatAreStarvedOfCpu` failed on 32 of 600 seeds, and passed only because its ten seeds were lucky. A node that paused
  for 2 s right after the active controller had paused was fenced for the sum. Only a controller's failure explains a takeover,
  so other nodes now get a whole lease after one: 0 of 1,200 seeds. A cold start takes about 1 s longer. Exempting restarted nodes
  fenced the nodes of one power loss in different epochs, and was dropped.
