# The copy of a moving log did not fit on a full disk

**Problem.** `FaultCampaignTest.FlushSucceedsOnFullDisks` failed twice after unrelated changes of timing: "removals from full disks fail while node 2 is down".

**Wrong guess.** Everyone took it for the [stall of alternating deletions](1283-tombstones-and-the-share-of-logs.md) on a full substitute.

**Finding it.** A change of timing also changes the seed of the fault injector, so I added an offset to that seed. One of 160 offsets failed. 400 other seeds did not.
The store's refusals showed one write, repeated every second: 127 log records of 287 B, with 311 pages free. A log was moving to another group, and sent its records as one batch.
The store admits a write only if it fits when every new row splits an index node, which here is over 400 pages, although the rows need about 20. Commits pause during a move, so no deletion could make room.

| Option | Result |
| --- | --- |
| The log sends at most 16 records in a batch | Not built. The bound for 16 rows is still up to 96 pages, so it only makes the stall rarer. |
| **The server halves a refused batch of whole records, as it does home writes** | That offset passes. A record with attachments or several blocks is still atomic. |

`FullDiskTest.AcceptsCopyOfLogWithManySmallRecords` fails without it. The stall of alternating deletions remains: the second machine must store which files are gone, so no fixed space suffices.
