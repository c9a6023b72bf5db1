# A release writes mapped stores back through the node's own descriptors

**Problem.** A release searched `/proc` for its holder's mappings, and duplicated their descriptors. It missed some mappers, prolonged a `flock`, caused `ETXTBSY`, and started a thread per file.

**Fix.** The node keeps a descriptor with access mode 3 for each mappable file, and calls `fdatasync` on those that have pages. 24 threads share these descriptors.

| Script, one run each | Before | After |
| --- | --- | --- |
| A rename by a process with 1,000 mapped files | Over 1,000 threads, 2.2 to 3.7 s in the stress test | 34 threads, 0.04 s |
| A lock and unlock beside 64 mappers | 15.9 ms | 0.9 ms |

- The open's permission check sends a GETATTR, and new attributes would drop pinned pages. An invalidation makes the kernel discard that reply.
- `fdatasync` needs the inode's lock, which an `unlink` or `rename` holds. Two removals of mapped files would wait for each other, so each registers its inodes, and their write-backs switch to `sync_file_range`.
  That call alone does not suffice, because a concurrent `fsync` holds write-backs in the kernel.
- A late open breaks a lease, so the node opens the descriptor within the first `O_RDWR` open. Doing so in a create would add requests to each `mkstemp`, so that waits for the first write-back.

**Every close sends a FLUSH.** Any descriptor can get a `flock` after its open, and only a FLUSH makes its `close` wait for the guarded writes. A reader's `close` thus costs one request, which was not measured,
waits for a paused node, and fails after the node's exit.
