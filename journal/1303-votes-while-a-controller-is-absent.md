# Votes while a controller is absent

**Problems.** With controller C down, an orderly restart of A stalled the cluster: A never saves the epoch of its own fence, so every witness had a later one.
And if A and C wrote while the others were cut off, a rolled-back A was confirmed by those others, which then served the old file.
Entries 528 and 803 call both unfixable. They overlook that a hidden history can write only the groups that have a replica on A or on a silent node.

| Option | Result |
| --- | --- |
| A saves the epoch of its fence | The recovery of its log adds further epochs before its member stops. |
| Compare the witnesses with the map in the running member's etcd | Chosen. After an orderly stop, that map has no replica on A or C, so the restart is sound even with disks on the controllers. |
| Refuse the vote whenever a group could have been written | Breaks the promise that a quorum forms after a power loss without one controller. |
| Always vote, and let those groups wait | Suspended nodes resume with their caches, so all would have to be fenced and lose their file locks, before A can tell the controller. |
| Refuse while a witness is suspended; after a power loss, vote and let the groups wait | Chosen. After a power loss every merge waits for A's disks or 30 s, so A's join request arrives first. |

**Cost.** If A crashes while C is down and both have disks, A needs `trust-disk` unless it is back before the leases lapse. With three replicas, a power loss without C
now needs `--trust-running-nodes`, as it did with two.

**Wrong guess.** The past write sets do not name all of A's groups: with three replicas, A's fence leaves none. The assigned disks count too.

**Demotion.** A node trusted its recorded number of voters. It now asks the other members for a quorum without it. That alone still left no quorum in 2 of 2 runs:
the stale count also made it wait for the removed controller. It now awaits no more members than its map has controller keys.
