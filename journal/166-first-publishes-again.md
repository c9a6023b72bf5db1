# First publishes, second attempt

**Method.** A trace of every lock message, in a simulation of 128 nodes with round trips of 2 to 3 ms. Each thread publishes one file into a new
directory, and a mutex per node serializes the creates, as the kernel does.

**A second convoy.** With four threads per node, the median was 33 round trips. While one node striped the directory, its next create still saw an inline
directory and asked for X. That request was held back until the release, so the master never applied its fallback, and it revoked IX from
126 nodes that had just received it. The client now applies the fallback after its own release.

**Connections.** Each first contact costs two more round trips: with the directory's master, the log's other replica, and a stripe's master for each thread
in turn. Journal 121 rejected a full mesh because of `local up`, which can simply turn it off. A node now connects to four storage nodes per heartbeat.
The runs on 600 machines had already reached that state through their own traffic.

| Round trips, three seeds | One thread: median | Four: median | Four: slowest |
| --- | --- | --- | --- |
| Before | 15.6, 16.5, 16.1 | 33.5, 33.8, 33.6 | 39.8, 40.3, 39.9 |
| With the fallback | The same | 19.1, 20.0, 19.7 | 25.7, 26.6, 26.1 |
| And connected in advance | 12.3, 11.7, 11.7 | 13.5, 13.1, 13.1 | 15.6, 15.4, 15.4 |

| 400 processes, alternating | Files/s | p99, ms | First publish: median, ms | Its p99, ms |
| --- | --- | --- | --- | --- |
| Before | 13,293, 12,685, 15,564 | 471, 514, 503 | 482, 461, 586 | 923, 903, 923 |
| With the fallback | 14,664, 13,574, 14,837 | 442, 461, 442 | 388, 442, 432 | 759, 793, 696 |
| And connected in advance | 14,311, 16,665, 17,907 | 372, 372, 333 | 246, 221, 198 | 537, 348, 341 |

Only the last row's clusters were idle for 30 s before the burst. Neither change has run on separate machines.

**Not built.** Taking a group's header from its grant would save one of the remaining 12 round trips.
