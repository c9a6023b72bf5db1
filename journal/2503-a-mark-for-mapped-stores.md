# A loss of power dropped the stores of a mapped frame unreported

**Found by** independent, model-run testing; entries [2202](2202-exit-report-names-lost-files.md) and [2366](2366-losses-that-stay-unreported.md) left it open. Without a timely report of the crash, peers could rename a file of zeros.

**Cause.** Neither `mmap` nor a store sends a request, so the file had no buffer mark. The only request is the READ that fills a page.

| Store the mark at | Verdict |
| --- | --- |
| Each `O_RDWR` open | On paper: it fails the flushed files that a gateway keeps open. |
| Each fill through an `O_RDWR` handle | On paper: a mark needs X. Each of 600 nodes that read one asset through such a mapping would revoke the others' pages, and a killed reader would list the asset as interrupted. |
| **Such a fill, if the node has X and has changed the open file since its last `fsync`** | Chosen. That is a program that creates, sizes and maps its output. No peer is involved, and the list is unchanged. |

The fill waits until the mark is durable. The next flush, release of X or fence ends it. After a crash, the watchdog's report removes it if no page was dirty.

**Test.** `test_power_loss_under_mapping_of_new_file_is_a_loss_until_msync`.

**Cost.** One log record for the first fault after each flush, unless the create's mark is still there; not timed. After a loss of power such a file has lost writes even if its mapping only read. During a pause of its node, peers cannot rename it.

**Still open** (`test_peer_knows_of_stores_that_node_drops_without_returning[power]`). Stores into an existing file, into pages that are already cached, or after an `msync` or a peer's use have no mark.
A mark for those must last as long as the mapping, so it would fail each synchronized, idle database after a loss of power, although a file without unflushed data must stay usable.
