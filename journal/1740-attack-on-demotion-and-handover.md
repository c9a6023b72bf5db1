# A second reader's attack on demotion, early release and the handover of lock tables

**Problem.** Only their author had checked the safety arguments of entries 1461 and 1462. A model that wrote none of that code read it, and looked for executions that break each step.

## Early release: broken

Entry 1461 calls it a voluntary release, which may happen at any time. That is true for the lock service, and not for the kernel adapter.
The adapter relies on an unstated rule: an operation returns to its handler in the turn in which it drops its last pin. The handler then records the change, and a later release
blocks the directory until the caller has applied the reply. The early release waited for a round trip inside `Rename`, before that record.

1. A process on a demoted node looks up `new`. The kernel caches its absence for 1 s.
2. Another process renames `tmp` to `new`. The change is durable, the pins are dropped, and the early release begins.
3. A peer lists the directory. The release finds no recorded change, and keeps mode S, so the absence stays cached.
4. The peer has seen `new`. The first process looks it up again, and gets `ENOENT`.

With 5 storage nodes, and 200 ms of delay on what the demoted node receives, **10 of 10 renames gave that false `ENOENT`**, for up to 0.2 s.
A delay on what it sends hides the window, because the peer's grant is then as late as the rename's reply. The measurements of entry 1461 had only that direction.
The handler now ends both cached names before the release.

## Handover: not broken

These were traced through the code, and not run. The executions that `table_handover_test.cc` already has are omitted.

| Attack | What defeats it |
| --- | --- |
| A released block's home write reaches the old master but not the new one, and its writer pauses. The old master then lists nothing. | A staged block is forgotten only when the horizon has passed it, which follows its write to the whole write set. |
| The old master's disk goes offline and returns, so that it has an empty list of staged blocks. | The disk is attached again only after the controller has recorded it as offline. The table is sent at the first map with another primary, and fails for a disk that is not served. |
| A block is being staged while the list is made. | Its entry precedes the write. A stored version below the entry's fails the whole handover. |
| A client with an old map asks the old master, which the wait for all reports had excluded. | The old master has stopped before it sends, and drops such requests. The client repeats them at its next map. |
| Buckets that changed under the directory's lock have no lock of their own in the table. | Their staging is acknowledged before the directory's release, so they are in the list. |
| A stopping master renews its lease after it has sent the table. | `ReleaseLease` is final. |
| The successor crashes with the inherited blocks in its memory. | Its successor has no table, and waits for every report or replay. |
| The successor stores a fenced client's inherited locks, but not its staged blocks. | It stores only the locks of clients that have reported, and persists all staged blocks first. |
| A client reports before the table arrives, and the table revives a right that it has released. | Entries of clients that have reported are skipped. |
| A client takes a lock at the old master after joining, and owes the new one no report. | The old master stops at the first map with the new primary, so it knows only earlier incarnations. |
| The new master issues a version below one that an unreported client has written. | That client's release carried its highest version, and the table carries the master's. |

The second row is the weakest. It needs the node to install the offline epoch before it serves the disk again, and nothing asserts that.

## Demotion: not broken

The mark changes the choice of a primary, a log's group, a substitute, a recoverer or a cache peer, or causes a resignation or the early release. A search for its uses found no lease or acknowledgement among them.
The first of these moves a master whose node keeps its lease. That is safe only through the handover above, or through that node's own report.
