# Peers did not know what a crash had dropped from mappings, and took unused marks for losses

**Found by** independent, model-run testing. A crash dropped the stores of a mapping, or failed a write to a flushed file. Until the node had rejoined, a peer's `fsync` and `rename` succeeded, and if the mount ended they always did.
Conversely, a new file without a write, and up to 128 flushed files whose marks had been prefetched, were refused until an operator released them.

**Cause.** Both facts were known only on the crashed machine. The watchdog sees each dirty page and failed write, and the process knew which marks had no buffer.

| Option | Verdict |
| --- | --- |
| Mark each file that has mapped pages | Not built. A mark needs X, so two nodes could not map one file, and an idle mapping would count as a loss. |
| The watchdog leaves a file for the node's next start | Not built. It helps neither before that start nor without one. |
| Hold a write while the node is down, and fail it once the loss is stored | Not built. It does nothing for mappings, and a script that logs to the mount before it starts the node would wait for itself. |
| Peers wait for the crashed node before they use a file that it was writing | Not built. It would undo the immediate failover, and a mapped file need not be in the log. |
| The report of the process's exit names the files, and the map carries them | Chosen. That report already follows the drop of the pages, and causes the fence. |

`FenceRecord` is in the epoch of the fence, so a node that gets the dead node's lock has it. Each file's lock master then stores the loss, or removes the mark.
The master, the node's next process and the caller of an `fsync` can all store one loss; `WriteLoss::crash_version` makes it count once. A write that fails later causes a further report.
If the exit cannot end the lease, the files are reported alone, and can follow the fence.
A controller of release 0.3.0 ignores the field, which leaves the earlier behaviour.

**Tests.** `LostWriteTest.Reported*`, `CallThatWaitsForTheFenceSeesTheReportedLoss` and `NextMasterStoresTheReportedLoss`; `test_peer_knows_of_stores_that_node_drops_without_returning`, `test_peer_learns_of_write_that_fails_while_node_is_down`,
`test_new_file_without_write_has_no_loss` and `test_flushed_file_after_a_sweep_over_open_files_has_no_loss`.

**Cost.** No message or record for a publish; one more insertion and removal in a table in memory. The map has about 20 more bytes for each node that has been fenced, and up to 256 lost and 256 unused inodes for each crash.
Reports add none once it has 8,192. Each failed write to a further file costs an epoch.

**Still open,** each with a test that is expected to fail:

- A loss of power, or a kill of the watchdog too, sends no report. Dropped stores then leave no loss.
- Unused marks then count as losses. The durable state after "create" and after "create, write" is the same unless the write waits for a record, which would add a flush to every publish.
  Without the prefetch, a write to each of 15,000 flushed files takes 15,000 flushes (entry 1910). The error is a false `EIO` on a file whose writer has died, so both stay.
- Nothing sees a write that fails after the mount has ended, as on 0.2.1.
