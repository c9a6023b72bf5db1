# Alternating deletions on a full substitute: a limit and a gate do not end the stall

**Problem.** With a node down and every disk full, the deletion of alternating files [stalls](690-deletion-on-a-full-substitute.md), and then even the removal of a large file waits.
[Entry 1283](1283-tombstones-and-the-share-of-logs.md) proposed to keep tombstones out of the logs' share of the reserve, and to admit no transaction while a home write is refused. Both were built.

`SmallSubstituteTest` unlinks 15,750 files beside a substitute of 8 MiB. During the stall, another node unlinks the file that fills the cluster.

| Option | Unlinks before the stall | Reserve in use | Tombstones; bytes of logs on the substitute | The large unlink | The deletion afterwards |
| --- | --- | --- | --- | --- | --- |
| **Today** | 8,250 | 76% | 12,402; 876 | Waits | Waits |
| Index rows may take 5/8 of the reserve, including their expected growth of the index | 7,750 | 75% | 7,605; 206,569 | Waits | Waits |
| The same, and a log with a stalled home write admits nothing | 4,750 | 61% | 7,087; 12,294 | Returns | Waits |

The second row confirms the cause that entry 1283 inferred: the deleting node's log takes what the tombstones may not.

**Wrong guess.** My first two versions of the limit had no effect, with 8,250 and 8,500 unlinks. A write is admitted by the pages in use before it, and its rows grow the index later, so the limit must include that growth.

**Why it was not kept.** The stall comes after 42% fewer files, and the large unlink did not end it within 5 minutes. The gate also needs to know that a write was refused for lack of space.
The prototype took any stalled group for that, which would stop a node's publishes whenever one group is unavailable.

No limit can end the stall: the second machine must store which files are gone. A bitmap would need one bit a file instead of 200 B, which only moves the stall, and is a new stored format.
