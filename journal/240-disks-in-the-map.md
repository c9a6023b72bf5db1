# A disk is not a node

**Problem.** `NodeId` named the lease holder, the lock master and the disk. A disk that failed cost its node the lease, so the
mount hung and its renders with it. A machine with two disks had to run two nodes, which could then hold both copies of a group.

| Option | Verdict |
| --- | --- |
| One node process for each disk, tied by `failure_domain` | The mount still dies with one disk. Connections, leases and lock tables grow with the disks: 600 machines with four each would be 2,400 nodes. |
| One store that spans a node's disks | The map stays as it is, but a lost disk punches holes into every group of the node, and all of them must resync to that one node. |
| Disks in the map, requests addressed to disks | Clients would send one message for each disk, where they now send one for each node. |
| Disks in the map, requests addressed to nodes | Chosen. The server routes by its own map, which is at least as new as the sender's. The lock layer did not change, and the log changed in two lines. |

## Taking a disk out without a fence

A fence waits for the lease, because the node might still serve reads under an old map. A live node can remove that danger itself: it stops
serving the disk, and only then asks for the edit. The controller never takes a disk of a live node offline on its own.

An *attachment* is to a disk what an incarnation is to a node. The rules about write counters, seals and the drain before the first
read moved from one to the other unchanged. Requests that wait for a hung disk are failed when its service ends; block writes have no
timeout, and used to end only when the fence closed the connection.

In simulation, the longest stall of another node was 3.76 s for a hung disk. A disk that returns an error is taken out at once.

## Two replicas on one node, for a moment

With two storage nodes, or three and three replicas, a drained disk's groups can only go to another disk of the same node. Dropping the old
replica first would make a drain reduce redundancy. So a write set may hold two disks of one node, under three rules:

- A group is writable only if its write set spans two nodes.
- When the second disk completes, the first leaves in the same epoch. The usual two-epoch retirement protects against a node with an old
  map, and here that node must install the epoch before it accepts the next write.
- A merge counts the disks of one node as one witness, because a virtual machine's disks are rolled back together.

The primary's epoch advances when its disk changes, although the lock master's node stays: staged blocks are only on the old disk.

## A replaced disk is not forgotten

Format 1 erased a node from all past write sets when it came back with another disk. Pulling the wrong drive could thus make the last copy
unusable even after it was put back. The record now stays as *removed* while any past write set names it. Merges do not wait for it, but use it if it appears.

## Format 1

A map delta of format 1 is converted when it is decoded, giving each disk its node's number. The conversion needs no other state, so stored
snapshots and deltas of both formats can follow each other, and there is no step at which a crash could interrupt it.
