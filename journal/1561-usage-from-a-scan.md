# `wutong du` sums stored inodes, and takes its names from the mount

**Problem.** Finding who had filled the disks took a walk, at 115 µs per file. No counter may be on the path of a publish, and the command must reveal no name that its caller could not list.

| Question | Option | Outcome |
| --- | --- | --- |
| Who adds up? | The command, with the node's key, as `fsck` does | Only root can read that key. |
| | The node | The table of a farm's directories exceeds its memory budget. |
| | **The command, with the node as a relay** | Chosen. |
| Who names? | The storage nodes | A name is visible only if all its ancestors are searchable, and no storage node has them. |
| | **Listings through the mount, joined by `d_ino`** | Chosen. The kernel checks the permissions, and a listing ends once it has found the subdirectories that the scan counted. |
| Hard links | Count each under its latest link, and show the rest as unattributed | After `cp -al a b; rm -r b`, all of `a` has no parent, and its sum would be 0. |
| | Scan the buckets too | It needs the checker's table of ranges, and the set of linked files at every storage node. |
| | **List PATH while such a file is unaccounted for** | Chosen. It is exact, and costs a `find` of PATH on a cluster with hard links elsewhere. |

**Not built.** The scan could skip index subtrees whose newest version precedes `--since`, and the buckets of a cluster without inodes of format 1.
A directory's files come from many nodes, and so from many groups. At a farm's size, the rows can therefore approach the number of files.
