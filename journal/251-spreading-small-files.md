# Spreading small files without a second flush

**Problem.** A file of up to 512 KiB shares the flush of its log record, so it is stored in the log's group. All small files of a node went to that
one group. After a failure, no disk had room for it, and one source had to copy it all. Large files had the opposite fault: they changed group with
each MiB, so one lost group damaged all of them.

| Option | Cost |
| --- | --- |
| Write the data to another group before the record | A second flush in each publish |
| Write it there beside the record | A third machine in each publish, any of 16, so one slow machine delays 16 logs. Recovery could not tell missing data from discarded data. |
| Log the data, and write it home later | Each byte is written twice. |
| Move the log periodically | Two map epochs and a pause of all commits per move. Too slow for disks that fill in minutes. |
| **Let the checkpoint name further groups for records** | Chosen. A recovery needs two groups, briefly three, instead of one. |

These were compared on paper; only the last was built. If a node and one of its 16 partners fail together, the node's log is now unavailable in
2 cases of 16 instead of 1. That pair has an unavailable group in either case.

Two orders matter:

- When a log gathers its records into the checkpoint's own group, the records must be durable before the checkpoint that omits their old group.
- A recoverer rewrites unconfirmed records into the checkpoint's group, not where it found them. Its successor may read a later checkpoint from the
  other replica, and must still find every record that has been partly replayed.

Inodes change group after 32 files or 16 MiB, instead of after 16,384 files. A change with each file would cost each publish a message and a flush
when its inode goes home.

**A stall that this exposed.** Smaller reservations mean that a node locks a group's header more often. A peer that had striped a directory kept those
locks cached, and when it died with its log in a lost group, creates on a healthy node waited for ever. A node now releases a header after 0.5 s, and
avoids a group whose header takes over 250 ms.

**Large files avoid the log's group.** Both rotations started at the same group, so a node's first large file always shared its log's replicas. The
loss of that pair stalled 23 other frames, which the dead node still had locked. That remains true of whichever pair holds a log.

**Cost.** Eight nodes on one machine published 64 KiB files by rename into 32 directories, offered at 1,500/s. The counts are for the whole run,
with read-back and deletion, per publish. The runs alternated at a load average of 58 to 63 on 32 cores, so the rates resolve nothing.

| | Remote calls | Flushes | Node CPU | Publishes/s |
| --- | --- | --- | --- | --- |
| Before | 13.58, 12.78, 13.03 | 3.22, 3.33, 3.23 | 6.5, 5.6, 5.9 ms | 1,051, 1,410, 1,313 |
| With rotation and reservations | 14.29, 13.08, 12.71 | 3.36, 3.25, 3.12 | 6.7, 5.7, 5.9 ms | 845, 1,266, 1,438 |

No attachment needed a flush of its own, and each node ran one survey.
