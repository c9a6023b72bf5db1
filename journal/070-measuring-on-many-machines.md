# Measuring on many machines

**Problem.** The benchmark's hosts exchanged results by each reading every other host's file: 160,000 opens of
400 hot files at 400 hosts, and gigabytes with a timeline.

**Choice.** Host 0 combines the records and publishes one file. The same exchange is the start barrier, so a run
needs no channel besides the file system under test. The hosts divide the listings that they verify.

**What failed.**
- A start time chosen in advance, 12 s after a barrier of 600 hosts, passed before the hosts had left that barrier:
  host 0 reads the records one by one, and each first packet to a peer is slow on the test network. The run lost its
  first 5 s and counted 4,180 `ENOENT` errors, because with `--start-at` nothing waits for host 0's `mkdir`. It was
  repeated with 21 s and had none.
- The first `ls -l` loop called `stat` in hash-set order after the whole listing, which no inode prefetch can
  follow. It now stats each name as it is read.
- The first deployments mounted the file system over a directory that the machines' own management software uses.
  That cost 22 minutes and one set of logs. It did not involve the measured calls.
