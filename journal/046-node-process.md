# The node process and local clusters

| Problem | Rejected | Chosen |
| --- | --- | --- |
| `status` must answer while the mount is stalled | An ioctl or a file in the mount blocks with it. Any user can occupy an abstract socket name. | The mount's source names the runtime directory. The path is resolved one component at a time against the mount table. |
| `local down` must kill only its own processes | A pid file can name a reused id. | The node holds a lock on the file, and the kernel names the holder. |
| Ports must still be free at a restart | Ephemeral ports are taken meanwhile by outgoing connections, and fixed ones by other clusters. | A random address in 127.0.0.0/8 for each cluster, and ports from 17400. |
| Stopping a whole cluster | With SIGTERM, the last nodes wait for a controller and replicas that have gone. | Synchronize all, then SIGKILL: 0.1 s for 16 nodes, 2.7 s for 400. The restart waits one lease. |
| Callers that arrive before the node has joined | Mounting late lets them write into the directory underneath. | Mount first; calls stall. |

With 400 nodes, an idle node had 29 MiB resident and used 0.09% of a core.

## Allocator

Eight nodes published 4 KiB files into one directory for 2 s and read them back, with each allocator
preloaded in turn and polling off. The load average was about 40 on 32 cores.

| Allocator | Files/s | User CPU per file, µs | Resident after the run, MiB |
| --- | --- | --- | --- |
| glibc | 8,799; 6,285; 4,477 | 457; 523; 541 | 58; 56; 45 |
| jemalloc | 5,638; 4,184; 4,783 | 458; 455; 456 | 60; 55; 55 |
| mimalloc | 4,374; 4,519; 5,320 | 504; 483; 493 | 50; 49; 50 |

The rates follow the other load, not the allocator. jemalloc may save a tenth of the user time, which
this comparison cannot confirm, so glibc stays. Repeat it on an idle machine.
