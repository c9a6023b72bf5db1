# Write sets and merges in the map

**Problem.** The map must tell, after any sequence of fences, returns and replaced disks, which nodes
together hold every acknowledged write.

**Choice.** A group keeps its past write sets; a merge needs one live node from each. A replica that
becomes complete is added to all of them, and a node with another or an older disk is removed from
all of them. A group without a complete replica has an empty write set, so nothing is written during
a merge. A model test applies random faults to these functions alone (200 seeds, 2 and 3 replicas);
without the covering rule it fails.

Rejected on paper:

- *Keeping the substitute in the write set while the home node resyncs.* Writes would go to three
  nodes and the set would change twice, and each change can move a log. The substitute leaves when
  the node returns, and keeps its data until the group is healthy.
- *Merging a latecomer into a group that already serves.* The first design asked for it. It would
  change blocks under locks that were granted meanwhile. The latecomer resyncs instead. This loses
  writes only if the other disk was rolled back by less than the 2 s checkpoint interval of the
  write counters, and the latecomer is over 30 s late.
- *Skipping the lease wait when the same disk rejoins.* A copied disk, or a paused virtual machine,
  looks the same. A restart therefore takes 3.15 s.

Requests to the controller are retried and hedged, so each can arrive twice and late. Three needed a
guard: a late `SetLogGroups` would switch a log back (sequence number); a late join would present an
old write counter and disqualify a good disk (it names the epoch that the node had fetched); and a
late leave that had been refused would fence a node that has resumed its lease (the check and the
irrevocable leave are separate requests).
