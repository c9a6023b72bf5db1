# One machine after the changes for many

Release 0.3.0 against commit 84e4e646, in three alternating runs on a virtual machine with 32 AMD EPYC cores: `wutong bench suite MOUNTS CASE --seconds 3` on 16 local nodes.
That is too few for the modes of [entry 2101](2101-lock-calls-carry-home-writes.md), and a round trip costs little there.

| Per second | 0.3.0: median (range) | 84e4e646 | Ratio |
| --- | --- | --- | --- |
| `end-to-end` | 3,346 (2,655 to 5,792) | 3,495 (2,545 to 4,515) | 1.04 |
| `hot-directory` | 17,605 (13,807 to 20,853) | 16,807 (14,469 to 17,778) | 0.95 |
| `shots` | 8,373 (8,233 to 8,493) | 8,354 (7,306 to 8,680) | 1.00 |
| `assets` | 38,191 (31,135 to 39,508) | 37,618 (36,590 to 38,302) | 0.98 |
| `end-to-end --busy` | 3,828 (3,664 to 4,055) | 3,676 (3,596 to 3,707) | 0.96 |
| `hot-directory --busy` | 11,997 (11,892 to 12,948) | 10,968 (10,690 to 11,072) | **0.91** |

Only the last row's ranges do not overlap. It is not traced. The suspects are the reads of `/proc` for the [prefetch of a name](2141-round-trips-under-the-directory-lock.md), and the [marks of lost writes](1908-cost-of-the-fixes.md).
