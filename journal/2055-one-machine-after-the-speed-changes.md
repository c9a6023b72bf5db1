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

Only the last row's ranges do not overlap.

## The busy hot directory, traced

Commit 4b32ea76 against 0.3.0, in five alternating runs of 4 s:

| Per second | 0.3.0: median (range) | 4b32ea76 | Ratio |
| --- | --- | --- | --- |
| `end-to-end --busy` | 3,459 (2,404 to 3,821) | 3,384 (2,925 to 3,459) | 0.98 |
| `shots` | 7,592 (5,483 to 7,720) | 7,044 (5,757 to 7,226) | 0.93 |
| `hot-directory` | 18,803 (18,208 to 20,084) | 18,335 (16,078 to 18,650) | 0.98 |
| `hot-directory --busy` | 12,722 (12,417 to 12,957) | 10,944 (10,122 to 11,346) | **0.86** |

A patched build then disabled each change of [entry 2141](2141-round-trips-under-the-directory-lock.md), in three rounds of two runs. The host withheld 192 s from the first round, which is left out.

| `hot-directory --busy` | Range of four runs |
| --- | --- |
| 0.3.0 | 12,458 to 13,445 |
| Both changes | 10,775 to 11,521 |
| Without the deferred record | 10,926 to 11,865 |
| Without the name's prefetch | 11,194 to 14,078 |
| Without both | 11,757 to 12,319 |

So the prefetch costs about half of the gap or more. It starts after a lookup of 1 ms, which here is a wait for a CPU and not for a network, and then adds a `GETATTR` and a read of `/proc` to a saturated machine.
With real round trips it lets a node's threads overlap, and [32 threads on 410 machines](2058-the-main-job-and-bad-machines-at-full-size.md) publish 1.7 times as much as with 0.3.0, all changes together.

## The fix

A network delays every lookup of a new name, and a busy CPU only some. So the prefetch now starts after six consecutive slow ones, and pauses after 5 s to count again.
Reading the round trip from the heartbeats was the other option; it needs two more interfaces, and was not built.

| Per second; five alternating runs of 3 s | 0.3.0: median (range) | With the fix | Ratio |
| --- | --- | --- | --- |
| `hot-directory --busy` | 12,184 (10,717 to 13,105) | 12,436 (11,847 to 12,838) | 1.02 |
| `hot-directory` | 17,341 (12,618 to 20,750) | 18,004 (16,972 to 18,821) | 1.04 |
| `end-to-end --busy` | 3,880 (3,824 to 4,168) | 3,895 (3,759 to 4,167) | 1.00 |
| `end-to-end` | 6,001 (4,187 to 6,472) | 5,830 (5,793 to 6,089) | 0.97 |

All four are within the ranges of 0.3.0. No test in CI checks the rule, because it depends on times.
