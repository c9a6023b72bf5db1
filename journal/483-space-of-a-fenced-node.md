# A fence gave a node's reserved space away

**Found by.** An independent test of open leads.

**Symptom.** A paused node had 64 MiB buffered while a peer filled the cluster. Half of its closes then failed with `ENOSPC`.

**Cause.** Surveys counted only live nodes.

**Fix.** The surveying node remembers each node's credit and data, up to the size of its write buffers, and counts them for 10 minutes after that
node's lease has expired. An unlimited time would withhold the space of a dead machine for ever. All nodes keep the surveying node's own figure. The others are lost if it fails too.

**Cost.** Up to that much less free space for 10 minutes after a machine fails. Two extensions of survey messages.

**Tests.** `tests/reproductions/space/leads_fence_gives_away_reserved_space.py`. `FullClusterTest.BufferedDataIsStoredAfterALongFence` is an expected failure.
