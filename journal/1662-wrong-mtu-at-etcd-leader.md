# A wrong MTU at etcd's leader

**Problem.** The fence's own epoch is a large message, so a leader that cannot send one stopped the cluster until its restart after 6 s.
On real links, a healthy node was also evicted in the faulty one's place in 3 of 4 runs: one report names two nodes, and the tie favours a controller.

| Option | Verdict |
| --- | --- |
| Cap the segment size of etcd's and the control connections | On paper: the launcher would have to change etcd's sockets after it has opened them, and maps would travel in small packets on every network. |
| Restart a leader after its first failed write | On paper: the first large entry is usually the fence, so this starts after 4 s. A slow disk would also cause elections. |
| Both ends of a suspect path probe two more nodes. A controller that reaches neither of two others with a large probe hands over etcd's leadership and then its term. | Chosen. It acts at about the time of the first reports, which the successor would have to age anyway. |

etcd hands over only to a member that has every entry. If a large one is already stuck, the member is killed, and the others elect a leader. No run reached that case.

**Safety.** Each step is one that a crash or an orderly stop may cause at any time. The term changes by compare-and-swap, and the killed member restarts with its data, as after any exit of etcd alone.
A wrong suspicion, as after a pause between the two probes, costs one change of leader, and one of the term at most once a minute.

## Results

Six nodes in network namespaces, on four cores of a busy machine. One run for each figure, which is the longest stall of a healthy node.

| Fault | Before, s | Now, s |
| --- | --- | --- |
| The active controller and leader sends no packet of 1,400 bytes | 11.8 and 11.6; a healthy node evicted | 4.1 |
| It receives none either | 14.2 | 4.7 |
| Another node sends none | 9.9; a healthy node evicted | 4.9 |
| A node can open no connection | 4.0 | Not repeated |
| One of three racks is cut off, with the active controller | 4.4 | Not repeated |
| Only the link between two racks is cut | 6.8 and 5.0 | 5.4 |

The 6.8 s came from two takeovers: the first standby was on the other side of the cut, and each takeover restarts every lease. A standby whose own node misses the holder now waits 0.25 s longer.
The controller also fences at a lease's end instead of in its next round, which is 100 ms earlier on average.

## A kill of the active controller on saturated cores

Two stalls of 8 s had been seen during an upgrade from 0.2.1, beside a second flooded cluster. Their logs were gone, and they did not recur.

| Load on four cores | Kills | Longest call |
| --- | --- | --- |
| 8 nodes, 320 publishes/s, 16 busy loops | 6 | 113 to 236 ms |
| Two flooded clusters of 4 nodes | 4 of the active controller, 5 of others | 0.3 to 1.2 s |
| The same; no exit report was sent | 2 of others | 3.5 s |
