# Can a disk fault or a peer's reply reach an assertion in `store` or `block`?

The audit read each `CHECK`, abort and unchecked lookup of the two layers, and found none that can.

| Assertion | Why no fault reaches it |
| --- | --- |
| A row has extents; a node fits in a page | Rows come from index pages and journal records that were validated when they were read. |
| The manifest fits; a batch of pages is used exactly | The sizes are computed from the same values in memory. |
| A region's bitmap is cached | It depends on the order of calls. An unreadable bitmap costs its region's free space. |
| A dropped group has no root | The drop removes lost nodes too. |
| A disk has one server | It depends on the order of calls in `LocalDisks`. |
| Staging is not refused | Disk errors and checksum mismatches are retried, and staging skips versions below the floor. Only a malformed block of the caller is refused. |

[The log's assertions](696-refused-write-aborted-the-writer.md) have their own entry.

`RandomDamageTest.ReachesNoAssertion` in `store_test` damages up to 30% of the pages between random calls. It passed 600 seeds.
