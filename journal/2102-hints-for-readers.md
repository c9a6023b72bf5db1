# A hint replaces the release of a final name

**Problem.** After [2101](2101-lock-calls-carry-home-writes.md), a publish with `O_EXCL` and a rename made 8.7 calls, and the target was 8. Three of them serve one remote open: the writer's release of the bucket, the reader's lookup, and its lock on the inode.
Without the release, the master has to collect the bucket, which is a call too.

| Option | Verdict |
| --- | --- |
| The master redirects the reader to the writer, which resolves the name and grants the inode | On paper: a second kind of authoritative read, and a grant without a request. |
| The writer's grant returns through the bucket's master | On paper: the data would travel twice. |
| The reader asks the node that wrote its previous file | It fits only a benchmark in which one neighbour verifies. |
| **The writer names the inode when it locks the bucket** | Chosen. |

The inode already records its latest link, and every change of a name takes X on it. So under S, which the reader needs anyway, that record proves the entry.
Nothing relies on the hint, so a master may lose it, and it needs no lease, report or handover.

With a predicted target, the hint goes with the lock that the `close` requests. After `mkstemp`, it goes with the rename's lookup of its target, which follows that of a new file in the same directory.

**Gain.** 8.71 to 7.72 calls on 64 simulated nodes, and 8.78 to 7.87 on 200. The reader still takes two round trips.

**No gain** without a rename, because the bucket is locked before the inode exists; for a rename from another directory; and onto an existing name. They keep the early release.

**Costs.** A process that polls for the name between the `close` and the rename takes S on the file, so the rename has to revoke it. A wrong hint costs a reader two round trips.
A listing has more holders to collect from, because the final name's lock stays for up to 6.5 s.

**Tests.** `WrongHintChangesNoResult` has a missing rename, another file, another directory, and links that come and go. `PiggybackFaultTest` reads a hinted name during each fault, before and after its rename.
In a build that gave random hints on small clusters, 1,200 seeds passed with 3,606 wrong hints; without the check of the recorded name, 20 of 64 failed. The campaign gives few right hints, because it rarely publishes by rename.
On 44 real nodes, 8,000 publishes raced two polling nodes, with renames back and links that were removed again; about 42,000 lookups used a hint, and no checked result was wrong.
