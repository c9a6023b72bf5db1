# A paused guest's old answers, and the old `..` of concurrent moves (both open)

## A round trip before each answer: built, and not kept

A guest without a clock of its host cannot see its own pause ([entry 631](631-paused-virtual-machines.md)), so only a message can confirm its lease.
The prototype called the next live node before each operation of the file system, which refuses a fenced sender, and gave the kernel no timeout.
`PausedMachineTest.ReadsNoStaleContentsAfterUndetectedPause` then read the new contents.

| | Without | With |
| --- | --- | --- |
| Remote calls for each publish, in `PublishCostTest` | 8.7 | 44.6 |
| `stat` of a cached file under three directories, µs | 2, 2, 2 | 1,467, 1,474, 1,529 |
| Opening and reading that file of 4 KiB, µs | 235, 207, 227 | 2,403, 2,685, 2,885 |

The times are from alternating runs on three cores of a loaded machine, so only their order of magnitude holds. It was not kept, because it pays that price and is still no fix:

- A mapping and `sendfile` read cached pages without a request, before any thread of the node has run.
- An arbitrary peer may lack the fence. The call would have to reach the master of each lock that the answer relies on, which equals caching no lock.
- It cannot be confined to the guests that need it. An emulated clock that stops with the guest looks like one that follows the host, and a container in a guest often sees no clock at all.

The three properties exclude each other: answers from a cache, a failover in bounded time, and no old answer after a pause that no clock shows. The row stays a limit of the fault model.

## Two nodes that move directories at once: on paper only

[Entry 1952](1952-refreshes-have-no-timeout.md) shows that one `rename` must return before the other's kernel can follow it. Two further designs were worked through, and neither was built.

| Design | Obstacle |
| --- | --- |
| Answer `ESTALE` after the commit, which frees the kernel's locks, and hold the repeated call until the peers have followed | The repeated walk sees the other move, and can fail with `ENOENT` for a rename that has taken effect. |
| A cluster-wide lock that each move holds until its peers have followed. A move that finds it taken answers `ESTALE`, and waits for it in the first request of the repeated walk. | The kernel repeats a call once, and other rules use that repetition too, so the old case remains as a fallback. One slow peer would stall every directory move of the farm. |

`PendingMoveTest.RenamesThatWaitForEachOtherReturnAfterRefresh` remains the expected failure.
