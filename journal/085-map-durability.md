# 085: The map when etcd is lost

**Problem.** Nodes used an epoch at once and saved it up to a second later. With two nodes, etcd has
one member. If its disk died and the other node crashed within that second, the restored map named no
log, and closed files were gone. A simulation test reproduces this on its first seed.

| Option | Price |
| --- | --- |
| Every node saves each epoch before it installs it | A lease renewal waits for the epoch, so every lease would depend on a render node's system disk. Not measured. |
| **Controllers do, and all nodes while etcd has one member** | Two flushes for each epoch, on machines that already flush for etcd |

**Takeover.** `--force-new-cluster` drops the survivor's last entries, and the test had been changed to
write two more first. The review found the description of etcd right, but the test's claim wrong: a
survivor need not have been in the quorum of the last entries at all. Worse, the controller trusts a
store as soon as one running node has no later epoch. It could then reuse the number of an epoch that
other nodes had acted on, and nothing would detect the two histories. This was found by reading.

| Option | Price |
| --- | --- |
| Keep the data, and mark the store as suspect | The mark must be written before any controller can reach the store, which needs a second start of etcd on other ports |
| **Start an empty etcd** | The write counters are lost. Every takeover restores from the nodes and fences all. |

An empty store also covers the loss of all controllers' data. The restore used to wait for a majority
of the nodes; the last epoch may be on one, so it now waits for all that were running, up to 30 s.

**Voting.** Heartbeats now say whether the node's etcd member votes, and health is degraded until it
does. With that, an existing test hung: the first controller had never rejoined etcd after losing its
directory, because its configuration names only itself, and health had been `ok` regardless.
