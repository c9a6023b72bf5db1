# File locks, the last close, and databases in shared memory

## A lock outlived `close`

**Problem.** HDF5 takes a non-blocking `flock` at each open and releases it by closing. The kernel sends RELEASE in the background
(`fuse_file_put`), so a program on another node that started after that `close` could get `EAGAIN`.

| Option | Verdict |
| --- | --- |
| Release at FLUSH | Wrong: FLUSH comes for each duplicate, and not at all for most read-only descriptors. |
| Rely on `locks_remove_flock`, which is synchronous | It calls the file system only if the kernel's own list has a lock, and FUSE puts none there. |
| Retry a refused lock for some milliseconds | A timer proves nothing, and each true conflict would pay it. |
| Ask the holder's node, which reads the device until `EAGAIN` | The queue of a busy mount need not ever be empty. |
| Ask the holder's node, which sends a marker through the queue | Chosen. FUSE_NOTIFY_RETRIEVE of 0 bytes is answered through the same first-in, first-out list. |

Two things can keep RELEASE out of that list. A read-ahead holds the handle until its reply, so the node waits for the transfers in
progress and sends a second marker. `max_background` holds back requests beyond it, so it is now 65,535; `congestion_threshold`
still limits read-ahead.

A granted lock costs one round trip, as before. A refusal by another node costs three instead of one.

## SQLite in WAL mode lost commits

**Problem.** Two nodes stored 1 to 8 of about 65 acknowledged commits. SQLite maps `NAME-shm` and expects stores to be visible at once. Each
node has its own page, and the kernel reports neither the `mmap` nor a store.

| Option | Verdict |
| --- | --- |
| Write back and drop the pages at each lock call | Readers store their marks under other byte locks than the writer's, in the same page. |
| Refuse the second node's page faults | The program gets `SIGBUS`, and nodes that store to different pages of one file would fail too. |
| Make every lock on byte 128 exclusive between nodes | A wrong answer for any other program that locks that byte. |
| The same, only for names that end in `-shm` | Chosen. SQLite holds that byte for as long as it has the mapping. |

SQLite treats the conflict as a concurrent initialization and retries for 10 s, so short-lived users on several nodes simply take turns. The next
node finds the byte free, and rebuilds the index from the log. LMDB has the same design with byte 0 of its lock file, but waits for the lock;
it gets `ENOLCK`, because the wait could last all night. Other programs with shared memory in a file are not recognized.
