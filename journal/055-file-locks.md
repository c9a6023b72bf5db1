# File locks

Problem: `flock` and `fcntl` locks must hold across nodes, survive a change of master and end with a
fenced node, and must cost nothing in the main job, which takes none.

| Option | Verdict |
| --- | --- |
| More names in the block lock service | Rejected on paper. Those locks are cached, revocable and have no ranges; these are held until the program lets go. Its eager rebuild would also run for clusters that never lock. |
| Lock list stored in a block under the inode's lock | Rejected on paper. A lock call would take X on the inode and drop every reader's cache, and a dead node's entries need a clean-up. |
| A small protocol of its own, in which a node sends its whole list for one inode | Chosen. Every request is idempotent, the master knows no owners, and a report is the same list. The price is a message that grows with the list, hence the limit of 4,096. |

Details that the first sketch got wrong:

- A conversion that both gains and gives up bytes cannot be one message. If the master applies it and
  dies before replying, the node reports its old list, parts of which another node may hold by then. So
  the node first adds, then flushes, then subtracts. The master always knows a superset.
- Waking all waiters lets the node that just unlocked win again. The master reserves the range for the
  first waiter for 50 ms, against blocking requests only, so that no try-lock fails on a free range.
- The design freed a fenced node's locks after its recovery. The fence is enough: the lock on the inode
  already keeps the next holder from the data until then.
- A rejoining node redoes uncommitted writes if the file is unchanged. That is wrong after a lost lock,
  because the next holder may only have read. `FencedHolderFailsAndItsWritesAreDropped` shows it.
- Pages are invalidated in the background, so a lock call waits for a pending invalidation.
- Read-only opens skip `FLUSH`, the only request that names a closing process. They now skip it only if
  the node has no lock on the file. `docs/posix.md` lists what remains.
