# Footprints: an unavailable log blocks only what its node may have changed

**Problem.** [Entry 1483](1483-unavailable-logs.md): with a tenth of the storage nodes lost, 1% of the groups were unavailable and 19% of the publishes waited.
A new lock master knew nothing of a fenced node whose log it could not get.

`wutong_simulate_farm --racks 0 --storage-nodes 100 --ephemeral-nodes 0 --rate 200 none none none none tenth`, simulated on a shared machine:

| Option | Blocked publishes, and their ratio to the unavailable groups | Cost of a publish |
| --- | --- | --- |
| Before (500 publishes/s) | 18.4% (21x), 19.9% (23x) | |
| Three replicas, from entry 1483 | 23% if any log is unavailable | 1.5x the CPU time |
| **Footprints with whole directories** | 2.85% (3.0x), 1.89% (1.7x), 3.22% (2.5x) | No call once the node has used its directory and its 16 groups. Before that, one for the directory and two for each run of 32 inodes. p99 1.5 ms. |
| Footprints with single buckets, which expire after 10 s | 1.48% (1.4x) | Two calls to the controller, 1.3x the CPU time, p99 2.0 ms. Every publish then waits for a failover. |

With 600 storage nodes, 500 publishes/s and 8 unavailable logs, 4.5% were blocked: **4.0x, which misses the target of 3x**, against 23x before. The 8 nodes had written to up to a quarter of the 32 directories,
and a tenth of those directories' stripes had lost their master. Only single buckets would avoid that.

The last option is this code without `AddRangesTogether` and with a lifetime of one interval. It has no switch, because it puts every publish of the farm on one event loop.
A publish needs two buckets, so about twice the share of unavailable groups waits with any design.

Only reasoned about:

| Option | Why not |
| --- | --- |
| Declare to each group's second replica | Exact, but two more calls for each publish, and twice as many publishes would wait for any single failed node. |
| Declare whole groups, as entry 1483 proposed | A node's own 16 groups hold stripes of every directory, and IX on a directory would block all its writers. That is about 13% at 600 nodes. |
| Put the footprint into the map at the fence | A power loss of the farm would send 2,000 footprints to 2,000 nodes. |
| Write to a majority of the controllers | It survives a failover, but a change of the controllers then needs joint quorums. |

**Terms.** A controller that has lost its term may still accept a declaration. That is safe, because it cannot commit the fence. The danger is the reverse: a node that returned to an old term would leave an outdated footprint
with the current one. So a node adopts a term only after that term has committed a round, and has one request in flight.

**Wrong guess.** The first version gained nothing. It allowed 32 new entries in 10 s, but striping a directory locks 16 to 64 group headers and writes up to 64 buckets at once, so many nodes declared "anything". One such log blocks as much as before.
The limit is now on calls. A footprint also takes 10 to 20 s to become bounded after a start, which is why the command waits.

**Checks.** `FootprintTest` shows a wrong answer without each of the three rules. 1,000 seeds from 91,000,000 and 300 from 191,000,000 with 7 nodes passed. They exercise the declarations throughout, but rarely lose a log together with a master.
