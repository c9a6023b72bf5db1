# A crash left a prefix of an asynchronous or a stalled append

| Case | Cause | Outcome |
| --- | --- | --- |
| AIO, io_uring, or any call whose size the node cannot read | Only a call that was known to continue was staged. | Such a call is staged too. A probe of the inode's lock ends it after 5 ms, so a flush from another thread does not wait for the usual 1 s. |
| `sendfile`, `splice`, `copy_file_range` | None: the listing was wrong. | Linux refuses all three on an `O_APPEND` descriptor, which `test_kernel_refuses_copy_calls_that_would_append` asserts. |
| The thread stalls for 2 s between two requests | The background probe had a timeout, after which the node took the call for ended. | That probe has no timeout. |

The probe still needs a timeout if a `rename`, `link` or `unlink` has been unanswered for 1 s. The call may have ended early, and that request may hold the inode's lock and wait for the flush
(`RenameThatBlocksProbeEndsAppend`). A request does not name the inodes that its caller has locked, and a wrong guess would be a deadlock, so any such request counts.

It also needs one if a peer waits: [entry 1242](1242-split-writes-and-peers.md) has that deadlock. The node has already answered the earlier requests with success, and the call can now be short, so it must commit them.

**Cost.** One probe per file and 5 ms while asynchronous appends of at least 256 bytes arrive. `sync` waits for a stalled append. A publish pays nothing.
