# Accepting the loss of a group

**Problem.** The controller could declare a group lost, but that left dangling entries, caches of
blocks that no longer exist, and allocation counters that restart from zero.

| Question | Options | Choice |
| --- | --- | --- |
| The counters | Scan for the highest number in use; never allocate in the group again; skip ahead | Skip ahead. A scan misses numbers that only a client still knows. Retired groups would need replacements. Each loss moves to the upper half of what remains, which needs only a count in the map. |
| Cached inodes | Revoke the group's locks; end every incarnation | End them all. A holder would otherwise write a lost inode back without its entry, and the rejoin path is the best tested way to drop everything. It costs one lease. |
| Who repairs | An offline tool that writes blocks; the file system, from the checker's findings | The file system. Each repair names the inode version that the checker saw, so jobs may keep running. |
| A file with a missing block | Punch a hole; delete it | Delete it. A frame with zeros looks finished to a renderer. |

A lost map page is indistinguishable from a hole, which the checker first missed. It now compares the
mapped bytes with the inode's count.

## `close` gave `ENOSPC`

The first real-process test of a full cluster (three 256 MiB disks) failed in `close`. Utilization
reached a writer through two heartbeats and a tick, up to 2 s, and the writer filled the 4% margin in
well under that. Each write response now carries the disk's utilization, and a writer stores its
buffer before accepting more when the buffer may not fit.
