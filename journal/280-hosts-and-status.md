# Starting on restricted hosts, and unknown figures

## Problem

Where io_uring was denied, the node exited before it mounted, and renders wrote to the local directory. After a change
of the active controller, `status` printed "0 of 6 up" and too little used space: 16 of 48 MiB in the test that now guards this.

## Disk requests

`DirectDisk` decides what to submit, and a `DiskQueue` submits it, through io_uring or 16 threads. The event loop's shared
`Offload` pool was rejected: a hung disk would occupy its eight threads and block all other offloaded work. The thread pool's speed
has not been measured.

## The mount point

| Option | Outcome |
| --- | --- |
| Mode 000 | Does not stop root, and many render services run as root. |
| `chattr +i` | Lasts across boots without a unit. But it needs a capability that containers lack, and leaves a directory that `rm -rf` cannot delete. |
| A dead mount, from an early unit and from the node's start | Chosen. It is the state that a stopped node already leaves, so replacing and removing it needed no new code. It needs a configuration file that parses. |

`updatedb` has no directory for settings. A drop-in for its unit would miss runs by hand, so a script edits `PRUNEFS`.

Size units are all binary. With decimal units, `memory_budget = "64MB"` would be refused as below the minimum of 64 MiB.

## Status

Delaying the answer until every node has reported would make `status` slow exactly when it is needed. It now marks what it lacks. A
group's size comes from any complete replica, so one dead node does not make the total unknown. `statfs` has no way to mark a value.
