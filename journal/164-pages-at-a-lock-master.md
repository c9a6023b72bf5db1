# Pages of scans at a lock master

**Problem.** A master held one page for every scan request until its client acknowledged it, outside the memory budget. With up to 32
requests per listing, 400 listings could in theory take several hundred MiB.

**Measurement.** They do not on one machine: the clients share the cores, drift apart, and acknowledge at once. 400 processes list 100,000 files:

| | Highest growth of a node, MiB | Seconds |
| --- | --- | --- |
| Before | 9.9, 10.0, 10.4 | 9.4, 8.6, 7.7 |
| With the limit, alternating with the above | 7.5, 6.7, 7.4 | 8.2, 14.0, 7.4 |
| A budget of 256 MiB, one run each: before; with the limit | 19; 18 | 7.2; 6.3 |

The median node, which only lists, grows by 3 MiB, and by 10 MiB with the larger budget. The cause of the 14 s is not known. The limit stays,
because a master with one slow core and 400 fast clients would be closer to the theoretical case.

**Choice.** A scan takes a permit of its client and one of the master, and keeps both until its reply is acknowledged. The master asks for the
acknowledgement after 4 ms, so no message changed. The permits take a quarter of the master's share from its lock table.

**What failed.** In the first version, only requests that held a permit shared a scan. That took 47 s against 16 s, on a busy machine. A request
now registers before it waits, and the master keeps a limited number of pages for the registered ones.
