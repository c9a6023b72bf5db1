# CPU time of a rack's and the farm's power loss

**Problem.** Among 600 + 1,400 simulated nodes, a rack's power loss took 207 s of CPU time, a third of the original 616 s. A power loss of all nodes had not finished in 25 minutes.

| Profile at 500 nodes | Share | Change |
| --- | --- | --- |
| Rack: `GroupSelector::RankGroups`. A node without a disk ranked every group, up to four times a second. | 12%, and growing with the group count | It stops at 16 groups of the best possible rank. The selection is the same. |
| Farm: decoding and applying the map's deltas | 30% | A snapshot's groups are moved instead of copied. |

On a shared machine, one run each, with both changes and whatever else had landed meanwhile:

| Event at 2,000 nodes | Simulated time | CPU time |
| --- | --- | --- |
| Rack | 10 s; the longest publish took 3.2 s | 78 s, an eighth of the original |
| Farm | Healthy after 6.6 s and 17 epochs; all contents verified | 847 s, or 0.4 s a node; 24 GiB |

**Wrong guess.** I looked for something cubic in the farm's start. At 500 nodes it took 50 s, so 847 s is 17 times that: each node's work is linear in the map. Nearly every record changes several times,
and each node decodes all of them. That is quadratic only for the one thread of the simulation. Half of a profile at full size is in `FollowMap`, and a quarter is `malloc`.

## What remains of maintenance and ephemeral nodes

| `weekend` with 60 nodes and 32 directories, at 200 publishes/s | Over 1 s |
| --- | --- |
| After 5 s of publishing; three seeds | 5.7 to 8.7% |
| The same, but a node in maintenance releases S and X as soon as they are unpinned; two seeds | 2.0 and 2.7% |
| After 30 s of publishing, without that change; one seed | 0 |

I infer that the stalls are in directories that are not striped yet, whose two writers take X in turn. Early release was not kept: it does not end them, and it would cost such a node its caches for up to 96 hours.

A routine survey still waits 100 ms for a vanished ephemeral node. Not waiting was not built: surveys are rare, so every live node's answer would then be arbitrarily old.
