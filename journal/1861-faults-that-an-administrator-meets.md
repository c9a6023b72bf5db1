# Faults of quotas and snapshots that an administrator's trial found

I compared `quota list` with `du` on real mounts, with snapshots, hard links, disk format 1 and restarts, and ran the new commands beside release 0.2.1, with bad values and with odd names.
Snapshots, format 1, `fallocate` and the names were right. These were not:

| Fault | Cause | Fix |
| --- | --- | --- |
| After `ln -f /show/f /free/f`, the file left the usage of `/show`. | `ln -f` renames a new link, and a rename always took the target's tag. | See below. |
| `snapshot df` never returned beside a node of 0.2.1. | It repeated a call that the primary does not know. | It checks the feature level. |
| `mkdir-excluded` succeeded on a node of 0.2.1, and excluded nothing. | That release stores any `trusted.` attribute. | The command asks the node first. |
| `schedule --daily 010` kept 8, and `--daily ''` did nothing. | CLI11 parses with base 0. | Every integer option is decimal, and not empty. |
| A snapshot mount gave `EIO` and `ESTALE` during `node restart`, and `snapshot mount` failed. | It had no retry. | Both repeat their requests, which only read, for 5 s. |

## Renamed links

| Option | Verdict |
| --- | --- |
| Keep the tag of every file with several links | A show that moves such files out one by one could never lower its usage. |
| Keep it unless the moved link is in that quota, or arrives in another | Chosen. A marked source directory may have had that tag, so there the file inherits as before. |
| Count the file in each quota that has a link | An inode has one tag, and does not know its other links. |

## Wrong guess

I took the `ESTALE` for a restarted node that answers before it has the map, and made it wait for its lease. The error stayed. A session exists only after the join; the restart unlinks the administrative socket,
and that `ENOENT` had the same error code as a deleted snapshot. `CallNode` now reports an unreachable node as `kIo`.

## The upgrade

Four machines with systemd installed the package of 0.2.1 and were upgraded with `apt install`, while another published. `systemctl reload` was refused by the old node and left it running, the way back worked at level 2,
and after the upgrade a reload kept an open file. No call failed, and `fsck` was clean. Clusters that 0.1.0, 0.2.0 and 0.2.1 wrote anew, killed when quiet and under load, opened whole.
