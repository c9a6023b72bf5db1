# The stripe count at 400 machines

**Problem.** 16 lock masters limit one directory to about 20,000 files/s on one-core machines with tunnelled networking.

| 128,000 files from cold, one run each | Files/s | Second half of the run | p99 |
| --- | --- | --- | --- |
| 16 stripes, fixed delays | 8,600 | 11,400 | 2,340 ms |
| 16 stripes, delays that grow with the cluster (071) | 11,400 | 17,600 | 1,590 ms |
| 64 stripes, those delays | 13,700 | 24,600 | 640 ms |

The first row is from other machines and an earlier build.

**Wrong guess.** Four times the masters should have given three times the rate. The busiest were still 69 to 88% busy: each accepts
400 connections whatever the count, a writer's calls to one master become too rare to batch, and the run ends while its rate still rises.

**Choice.** 16 stays the default. The count applies to every shared directory, and 600 machines in 32 directories of 16 stripes
already spent a whole 10 s run connecting to each other. A count that follows a directory's number of writers would serve both
cases, but a directory never restripes.
