# A message owns its bytes, and the connection outlives the handlers

**Problem.** A request's arguments pointed into the device's one buffer, and dangled after the first suspension. `SyncCalls` kept
its own copy for deferred messages. `FuseMount` owned both the descriptor and the handlers, so they could only end together.

| Owner of the arguments | Cost | Verdict |
| --- | --- | --- |
| A slice of the device's buffer | Each waiting request keeps 1 MiB, and the next read allocates another. | Not built |
| `std::string` | An allocation from 16 bytes on, so for nearly every request | Not built |
| `small_vector<char, 128>` | A copy of at most 128 bytes per move. Long names and attribute values allocate. | Chosen |

The arguments of a WRITE are only its 40-byte header. Its data is still copied once below 768 KiB, and not at all from there on.

CPU time of the writer's event loop in µs per publish, for 1,000 serial publishes of 64 KiB on three nodes and four cores of a busy
machine. The runs alternated, and the time includes the loop's polling, so it would show only a difference of several percent.

| Run | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Before | 1,646 | 1,303 | 1,126 | 1,101 |
| After | 1,439 | 1,210 | 1,116 | 1,128 |

**`Connection`** has the descriptor, the reading task and the replies. It does not contain `LinuxKernel`, which starts a watchdog process
and clones `/dev/fuse`. Without that, a packet socket can stand for the device in a unit test.

**`ConnectionState`** has the open files, the shared-memory files and the whole `CachePolicy`. The first plan took only the tables of node
ids and inodes. But an `InodeRecord` stores times of `LookupPolicy`'s logical clock, and points to calls and entries, so a new policy
beside old records would compare unrelated times.

**Limit.** No mount attaches handlers twice yet. Page checksums, lock holders, unlinked inodes and the sentinel's held requests end with
their handlers, and the file system issues the handle numbers. So `RequestDispatcher` checks that its state has no open file.
