# The unkillable mapper and the old name before Linux 6.14: two attempts that lost

## A process with a dirty mapped page cannot be killed during a fault

**Attempt.** The node answered a write-back that had stalled for 100 ms, up to 64 MiB of them. READ, FLUSH, FSYNC and later write-backs of the range then waited in the node, where a killed caller is released.

| On a node that is cut off | Before | With the attempt |
| --- | --- | --- |
| `core_stalled_mapper_cannot_be_killed.py`: exit after `SIGKILL` | 15.9 s, when the network heals | 0.4 s |
| `open`, `mmap`, `close`, a store, `munmap`, exit | Waits until the node rejoins | **Exits with status 0, and a peer then reads the old byte** |

`munmap` and an exit wait only for the write-back, and send no further request that the node could hold. A write-back names no process, so the node cannot answer early only for killed ones.
The attempt trades a stall for a wrong answer after a successful job, and was not kept.

## A thread waits for memory between finding an entry and revalidating it

**Attempt.** The grace period of [entry 1243](1243-proofs-that-a-reply-was-applied.md) also waited for each thread in state `D`. It ran on Linux 7.3 with the behaviour for older kernels forced.
An unrelated thread was in that state, as on a hung NFS mount. From 3 s after a peer had moved a working directory, short processes looked the directory up while its user called `getcwd`.

| | `getcwd` calls | `ENOENT` |
| --- | --- | --- |
| Before | 2,210,414 | 0 |
| With the attempt | 2,204,231 | 285 |

The grace period never ends, and each new thread's first revalidation unhashes the entry. That is an observable error in exchange for a race that has never been observed, so it was not kept.
Telling the two kinds of sleep apart would need a further guess from kernel stacks.
