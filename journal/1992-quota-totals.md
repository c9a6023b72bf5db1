# A quota counted a tree twice, or stayed exceeded

**Found by** independent, model-run testing, in every run of each case.

| Symptom | Cause | Fix |
| --- | --- | --- |
| During rolling restarts, a show of 203 files reached 404 and gave `EDQUOT`, after a shot moved into a nested quota. | A round that lacks a group may only raise usage. The collector took the maximum of each tag's sum, so the outer tag kept the inodes that the inner one gained. | It adds up the nested quotas of one round first, and takes the maximum of those totals. One round sees each inode once. |
| While a script set a new quota every second, no quota left `exceeded`. | No state fell until every quota had been located, which a separate task did only every 4 s. | The collector locates a new quota before its first round. |
| After `quota remove` on its shots, an exceeded show admitted creates for 10 s or more. A later test found this. | The inodes kept the removed tag until their retagging, and counted toward nothing. | The collector keeps asking for that tag's sum, and adds it to the enclosing quotas, until it is 0 or their retagging has ended. |

Waiting only for the quotas that existed at the collector's start was rejected. The inodes of a new nested quota would be missing from the outer total, and lift its limit.

**Cost.** A round with a new quota starts after its path has been read, which takes 2 s at most. A new collector reads all paths concurrently.

**Tests.** `QuotaTest.IncompleteRoundsCountATreeThatMovesToANestedQuotaOnce`, `NewQuotasDoNotKeepAnotherExceeded` and `RemovalOfANestedQuotaKeepsTheEnclosingOneExceeded`.
