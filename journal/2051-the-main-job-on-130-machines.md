# The main job on 130 machines

**Question.** The changes of entries 2100 to 2199 were chosen by counts of calls and round trips. Do they shorten the main job and the burst on separate one-core machines, and where does the time go then?
One machine cannot tell: its nodes share 32 cores, a packet costs almost nothing, and saturated runs vary by 2.5 times.

**Size.** 130 storage machines, the fewest at which every mode of a large cluster runs: a shared directory gets its 64 stripes from 128 nodes. The scripts were rehearsed with seven nodes on one machine.

## First run: f0cdd4ff

Each machine has one core and four threads, and publishes 200 files of 64 KiB by rename into 32 new directories; the next machine verifies each. In the burst it creates 320 files of 4 KiB in one directory.
The limit is the same bytes and flushes without a file system, as in the table of 430 machines. Both releases ran on the same machines in turn, each idle meanwhile.
The hosts took 10 to 13% of the CPU time, twice as much as then, and processors differ by up to 2 times. **These are two runs each, not three:** the first round started before its directories existed.

| Seconds until machines had finished | Half | 90% | Against the limit: half | 90% |
| --- | --- | --- | --- | --- |
| Main job: the limit | 1.39; 1.36 | 2.73; 2.40 | | |
| 0.3.0 | 4.90; 4.70 | 7.40; 7.15 | 3.5 | 2.8 |
| f0cdd4ff | 4.15; 3.75 | 5.84; 5.99 | 2.9 | 2.3 |
| On busy cores, one run: the limit; f0cdd4ff | 2.14; 4.84 | 2.77; 6.24 | 2.3 | 2.3 |
| Burst: the limit, one run | 0.63 | 1.47 | | |
| 0.3.0, one run | 3.25 | 5.62 | 5.2 | 3.8 |
| f0cdd4ff | 2.53; 1.91 | 4.46; 3.00 | 4.0; 3.0 | 3.0; 2.0 |

The slow machines raise the limit's 90% too, so the ratio at the half is the fairer one. The last machines had lost over half of their CPU time to their hosts, and were cut off by the run's end.
In the slower burst, the first creates took 400 ms instead of 24; that was not traced.

| The second run, ms | Share of the time | p50 | p99 | 0.3.0: p50 | The limit: p50 |
| --- | --- | --- | --- | --- | --- |
| Whole publish | | 60 | 371 | 78 | 23 |
| Create | 33% | 13.8 | 220 | 17.9 | 2.9 |
| Close | 13% | 6.9 | 60 | 7.5 | 5.8 |
| Rename | 17% | 7.5 | 85 | 11.6 | 3.8 |
| The next machine's verification | 35% | 17.9 | 156 | 19.5 | 6.9 |
| Of that, its `open` | 27% | 12.6 | 120 | 13.8 | |

Up to the 90%, the machines were idle for 46% of the time, in the network stack for 23%, and in the node for 17%; the hosts took 11%. A publish made 10.6 and 11.1 remote calls, against 14.2 in 0.3.0.
So the machines wait for round trips: six in series against the limit's four, and for other threads at the kernel's directory lock.

| One run each | 0.3.0 | f0cdd4ff |
| --- | --- | --- |
| All rename onto one name, and read it | 6.9 s | 2.5 s: 52 a second |
| All append five times to one log | | 6.9 s: 94 a second |
| All read one new file of 64 MiB | 5.1 s | 3.9 s |
| The longest publish with 32 threads on busy cores | | 7.7 s. 98% of those over 2 s were in the busiest directory, behind its kernel lock. |

**Wrong guess.** Real-time priority costs a third more CPU time on one core, so we tried the job without it. Idle, the 90% took 6.2 s, and on busy cores 8.1 s instead of 6.2. It stays.

All 130 nodes ran `wutong node restart` at the same time for that, without load. Each succeeded within 10 s, and `fsck` was clean. The cluster cost 30 core-hours.
