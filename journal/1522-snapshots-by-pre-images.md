# Snapshots: the writer preserves

**Problem.** A deletion or an overwrite was final, and no backup was consistent. [The format](../docs/snapshot-format.md) describes the result; this entry has the choices.

## Where the old state comes from

| Option | Verdict |
| --- | --- |
| A snapshot is a block version or a tick, and stores keep old versions | A tick reaches each node with its own heartbeat: on real nodes, 30 of 30 such cuts had an effect without its cause. An old state can also be replaced in the open record, the write-back queue, a replay or the memtable, and never reach a store. |
| Quiesce all nodes | Operations wait for each other's lock revocations, so they cannot be drained one node at a time. |
| The writer attaches the old bytes to its log record | Chosen. It has the lock and the bytes, and replication, resync and scrub do not change. |

## Departures from the first design

| First design | Built | Why |
| --- | --- | --- |
| The controller ends each phase, from heartbeats and the horizon | One node calls all others, and then asks the controller | A call already waits until its receiver has the sender's map. `Checkpoint` writes a log home at once, where the horizon takes 3 to 8 s. Heartbeats and the controller's loop did not change. |
| Four phases | A further one first, `preparing` | A transaction cannot wait for a pre-image's number. Reserving numbers during the hold deadlocks: a group's header can be locked by a node whose records are held. Reserving them always would change the stored bytes of a cluster without snapshots. |
| Each extent records its generation | A page lists the blocks that no pre-image has | The list is empty for any file without a pre-image, so a publish encodes nothing for it. |
| New fields in the inode | In its first map page | An extension is written whole once any of its fields is set, so every renamed file would have grown. |
| The generation counts snapshots, and jumps by 2^20 at a restore | It is at least the tick | A restore already advances the tick. |
| An excluded directory is hidden, by a flag in its entry | It is shown empty, and only its contents are excluded | No entry needs a field, an empty directory can be converted by `setxattr`, and a restore recreates the directory. |
| The cleaner compares a pre-image with its two neighbours | With all others | A neighbour can be lost. Most blocks have one or two. |
| The mount is served by the node | By its own process, over the administrative socket | It shares nothing with the node's connection, watchdog or restart. It costs Base64 and JSON for each read. |
| A damaged snapshot needs `--force` | It appears as `NAME+damaged` | A script that names the snapshot fails, and a person can still restore from it. |

## Wrong guesses

- *Treating an unlinked inode like any other is merely wasteful.* A removed file waits 2 s for its free, or longer behind a large `rm -r`. A snapshot in that time kept all its data, although no name led to it:
  16 data blocks instead of 4 in `FilesThatLiveBetweenTwoSnapshotsHoldNoSpace`. An inode now keeps the generation of its last unlink, and its pages are preserved only up to that.
- *The cleaner can log the cached inode.* A directory's cached times can be later than the stored ones, so that would change a snapshot that reads the live block. Preserving it
  each time would leave one pre-image for ever. It preserves only if the two differ.
- *A random id makes a repeated request harmless.* A node repeats a request after a fence. In 2 of 31 seeds with long faults, another node had deleted the snapshot meanwhile, and the repetition
  created it again, with the same id and later contents. A repetition in a later incarnation now only waits for an existing snapshot.

## Measurements

One run, with three nodes on four cores of a loaded machine, so these are no claims. The tree had 200,000 files.

| Operation | Time |
| --- | --- |
| `create`, idle and beside three publishers | 0.08 to 0.23 s |
| The longest publish during five of those | 39 ms |
| `diff` with 50 changes | 0.20, 0.22 and 0.23 s |
| `delete --wait` of a snapshot that held 50 files | 0.27 s |
| Comparing a file of 200 MiB in the snapshot mount with the live one | 6.9 s |

`diff` still lists the versions of all metadata blocks, so it is linear in the tree with a small constant. An index that kept each subtree's highest version would remove that.
The mount's 30 MB/s come from one connection, JSON and Base64 for each read; a binary stream is the next step.

Nine publishers of 16 KiB on the same machine, in four alternating runs: the nodes took 1,247, 1,211, 1,231 and 1,283 µs of CPU for a publish without snapshots, and 1,211, 1,189, 1,286 and 1,250 µs with 24.
The rates were 1,201 to 1,491 and 1,163 to 1,534 per second, so this resolves no difference. The program without the feature was not measured.
