# Invalidating the kernel's caches

**Problem.** A lock release must end what the kernel caches under that lock, at no cost when it caches nothing, in bounded
memory, and although notifications can block or overtake a reply.

## Names

Each reply with a timeout is recorded, up to 32,768; a full table gives no timeouts. A revoke sends one notification per
unexpired name from another thread, and ends when they return or the last name expires.

| Step | Result in `shots` on four mounts (single 2 s runs) |
| --- | --- |
| Timeout equal to the directory's age | 14 revokes waited for an expiry. The lookup of `open(O_CREAT)` cached a miss, and the create that followed held the directory lock that its invalidation needed. |
| No timeout for the first three lookups after a change | None waited; one invalidated the whole mount. |

`INC_EPOCH` first fired whenever a batch took 10 ms, which also happened for an unblocked batch of about 1,000 names. It
discards every path and closed file's pages, so it now needs a request in that directory, or 100 ms.

File entries are dropped, because the kernel revalidates without the directory lock and a reply in flight would undo a mere
expiry. Directory entries are only expired, 20 ms or more after their last reply, because dropping one breaks `getcwd`.

## Attributes and pages

- Attribute timeouts do not grow with age as first designed. Their invalidation never blocks, so 1 s delays no revoke.
- An invalidation that overtakes a first `LOOKUP` reply fails. The revoke waits for a retry to succeed, or for `FORGET`.
- Mirroring the kernel's inode table until `FORGET` is unbounded. Instead the table is an LRU list whose eviction invalidates.
- The first request on a handle proves that its open has dropped the old pages, so `keep_cache` needs no notification.
  Only open files get a background page invalidation.

## A killed node

A thread that waits for the directory lock inside a notification cannot be killed, and would keep `/dev/fuse` open, and with it
the request that holds the lock. So the notifier threads have their own descriptor table with a cloned device, and no batch starts
while a request in that directory is known. A request that was still unread can block one all the same; `ForceUnmount` ends that.

## Two failures that the tests found

- A `CREATE` that met a peer's file answered `ESTALE` unless the mode alone granted access, to let the kernel check. The kernel
  retries once, and under churn the second `ESTALE` reached the application within seconds. The adapter now checks groups and ACLs.
- A caller killed by `SIGTERM` stayed stalled: it had dequeued the signal, and was in the `FLUSH` of its exit, for which the kernel
  sends no `INTERRUPT`. The adapter polls `/proc` for stalled requests, and also looks at the exit code.

With the rules `revoke_ends_at_timeout` (and `INC_EPOCH`), `renamed_entries`, `keep_cache` and `checks_in_create` compiled out, the
four matching tests of `tests/test_kernel_caches.py` fail, by a deadlock, the old file, the old pages and a failed check of the user.
