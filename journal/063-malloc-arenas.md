# Resident memory at the smallest budget

A node with a `memory_budget` of 64 MiB peaked at 101 MiB while it walked and deleted a million files,
and the nodes that stored them at up to 109 MiB. Ten cycles of creating and deleting 30,000 files on
four nodes showed that much of it was free memory in glibc's per-thread arenas:

| Largest resident size, MiB | Cycle 1 | Cycle 3 | Cycle 6 | Cycle 10 |
| --- | --- | --- | --- | --- |
| Default arenas | 73.6 | 81.2 | 85.9 | 89.9 |
| One arena | 54.6 | 65.1 | 66.1 | 67.8 |

A node with a budget of up to 128 MiB now uses one arena. Larger nodes keep the default, because the
event loop would share that arena's lock with the index threads; that cost was not measured.

jemalloc replaced this setting for a while, and lost: see 132-returning-memory.md.
