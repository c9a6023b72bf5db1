# Tombstones and the share of logs on a full substitute

**Problem.** Once [alternating deletions](690-deletion-on-a-full-substitute.md) have filled the only substitute, even another node's removal of a large file waits, although it would free that disk.

**Tried.** Home writes that add index rows to a substitute were limited to 5/8 of the store's reserve, below the 3/4 of log records. In `SmallSubstituteTest`, another node then unlinked a large file during the stall.

**Result.** The unlink still did not return within a minute. The disk had used exactly 3/4 of its reserve of 1 MiB, the limit of log records. The likely cause is the deleting node's log: its checkpoint
waits for the refused tombstones, so it trims nothing, and it still admits transactions. The limit only took 3/8 of the reserve from tombstones, so it was not kept.

**Next.** It also needs a log that admits no transaction while a home write is refused for lack of space.
