# Stress loops and the final check

**Problem.** The campaign's operations are too sparse to race inside one page or one kernel request. Models that wrote none of
the code therefore checked the manual's statements with tight multi-process loops on three nodes of one loaded 32-core machine
(Linux 7.3). A writer publishes the expected state, readers on two nodes compare, and a third node verifies the final contents.
The loops are not in the repository; the steps below reproduce each finding.

## Earlier findings

| Commit | Finding | State at 00f606b |
| --- | --- | --- |
| 0e8085f | A `pwrite` was lost beside stores to other bytes of its page through a shared mapping: 159 of 689; ext4 0. | Fixed (137); none lost |
| 958c8c7 | The write-back at `munmap` undid a hole punch or a zeroed range in 26% of races. | Fixed; 0 in 2,163 |
| 958c8c7 | The same write-back zeroed an appended byte in 0.4% of races. | Fixed; 0 in 11,396 |
| 0e8085f | Peers report the current time for a large shared directory after `utimensat`, and its times lag a change by the 4 ms timeout. | Unchanged; posix.md states it. The three loops for it still fail. |

## New findings at 00f606b

**A write-back after a fence replaces a peer's page.** Node 0 takes `flock`, stores a byte through a mapping, and is paused. Node 1
takes the lock, overwrites the page and closes. Node 0 resumes and calls `msync`. Each case ran once; none depends on a race.

| Node 0 | `msync` | The peer's page |
| --- | --- | --- |
| Locks and maps through one descriptor | `EIO` | Kept |
| The same; another descriptor mapped the file earlier | `EIO` | Kept |
| The same; another descriptor mapped the file later | `EIO` | **Replaced** |
| Locks through one descriptor, maps through another | Succeeds | **Replaced** |
| No lock | Succeeds | **Replaced** |
| No lock; an unflushed `pwrite` on the descriptor | `EIO` | Kept |

The likely cause: the fence fails handles, but the kernel chooses the handle of a write-back, and the node does not know of dirty pages.

**`O_TRUNC` loses a race with a write-back.** One process dirties a mapping of a 4,096-byte file. Its `munmap` or `msync` races with
another's `open(O_TRUNC)`, write of 3 bytes and `close`. In 36 of 569 races the file then had 4,096 bytes, with the old tail (ext4: 0 of 384;
0e8085f: 49 of 575). `ftruncate` and `truncate` gave 0 in 1,162. The likely cause: the kernel holds back write-backs during `SETATTR`, but
not during a truncating `OPEN`.

**`SIGBUS` in a file that only grows.** One process appends 4,096 bytes at a time. Readers open the file, map the size from `fstat` and read
the last byte. They got 68 signals in 1,376 appends by a peer, and 5 in 706 local appends (ext4: 0 in 4,867; 0e8085f: 43 in 1,483 by a peer). Readers that map
only the bytes closed before their `open` got none in 7,014 appends, so P2 holds. The likely cause is in 137: `fstat` returns a reply that the kernel discards.

## Without a finding at 00f606b

- The other 34 coherence loops: names, listings, link counts, modes, ACLs, rewrites, `sendfile`, `splice`, `copy_file_range` and `execve`.
- 22 further calls that race with a mapping's write-back: appends, gaps, truncation, `fallocate`, copies and `O_DIRECT`.
- Counters in long-lived mappings on three nodes under `flock` and `fcntl` locks: 27,341 increments.
- Stores after the descriptor's `close`, until `exit` or `SIGKILL`; `pwrite` and `pread` whose buffer maps the same file.
- SQLite with four writers, in WAL mode on one node and with a rollback journal across nodes: 3,357 commits.
- The campaign: seed 1391689566, 936,288 operations, 23 faults, no violation, a clean `fsck --data`. One failed node or link stalled the others for at most 3.6 s.
- pjdfstest: all 8,798 tests.
- fsx: 9,323,738 operations in 900 s, as eight processes on three mounts (seeds 1591 to 1598; two with `-e 1`), then a clean `fsck --data`.
