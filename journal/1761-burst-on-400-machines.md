# The burst on 400 machines, after the redesign of directory times

**Question.** 400 nodes on one 32-core machine publish 9,400 files/s into one directory, against 15,000 for 0.1.0. There, all nodes share the cores, so the rate
is the CPU time per file. On separate machines it is the latency of the busiest node, and 0.2.1 had a sixth of 0.1.0's rate where one machine showed half.
Has the redesign (1320, 1421) removed that loss, and what bounds the rate now? One machine cannot answer, and neither can fewer than 400: the cause grew with the square of the nodes.

**Method.** 400 one-core virtual machines in ten failure domains, and three diskless four-core controllers. Both releases run on the same machines, in turn, with default settings.

    wutong bench publish --files 128000 --seconds 30 --size 1-8192 --list-interval-ms 1 --list-stat --keep --fsync

## First run, at d8eb39d4

| In this order | Files/s | p99, ms | Longest, s | Median first publish, ms |
| --- | --- | --- | --- | --- |
| Now | 7,716 | 1,121 | 5.1 | 712 |
| 0.1.0 | 14,301 | 396 | 2.2 | 221 |
| Now | 7,598 | 2,292 | 3.5 | 514 |
| 0.1.0 | 8,677 | 1,392 | 5.5 | 865 |
| `bench tcp-limit` | 24,996 | 190 | 0.6 | 27 |
| The whole main job, 32 directories | 5,154 | 1,656 | 6.6 | 326 |
| The same on busy cores | 1,794 | 2,785 | 4.6 | 293 |

No call failed, and no answer was wrong. The burst has 0.5 to 0.9 of 0.1.0's rate instead of 0.18, and the main job has hardly moved (4,900 and 1,500 on 0.2.1).
The host took up to half of some cores away, so two runs of one release differ by 1.6 times. The last 5% of a burst, on the slowest machines, take half of its time.

The median node used 1.2 s of CPU time in a case, and its machine 5.7 s; most of the rest is the network tunnel. So packets and connections are the cost, not the node's code.

| Counter | One burst: all nodes; the busiest | The main job |
| --- | --- | --- |
| New control connections, each with a TLS handshake | 8,367; 795 accepted | 21,233; 738 |
| Reachability probes | 14,908; 1,923 | 37,596; 2,094 |
| Queries of a directory's time | 20,970; 13,286 | 54,053; 5,438 |

Slow calls make their callers probe the node that is already saturated. There were also 26 demotions in 3 minutes, most just above the threshold of 100 ms.
The only full stop, of 2 s, coincided with one; whether the demotion or the slow node caused it is not known.

## Second run

**Question.** Since the first run, probes use the existing connection, a demotion needs confirmation, and a stripe's primary writes the buckets of all writers home.
Each change removes packets at the busiest of 400 machines, which one machine does not charge for. Do the counters fall, and does the rate follow?

At 3516f932, on other machines than the first run's, so the two runs compare only through 0.1.0 and the counters.

| In this order | Files/s | p99, ms | Longest, s |
| --- | --- | --- | --- |
| Now; 0.1.0 | 12,925; 19,421 | 503; 182 | 2.8; 0.6 |
| Now; 0.1.0 | 10,431; 12,022 | 405; 586 | 2.3; 2.2 |
| Now; 0.1.0 | 16,473; 7,210 | 405; 1,363 | 0.7; 8.2 |
| `bench tcp-limit` | 13,254 | 160 | 1.3 |
| The whole main job; on busy cores | 11,353; 10,585 | 1,097; 884 | 2.6; 1.5 |

The burst is level with 0.1.0, within a noise of 2.7 times. In one burst, probes fell from 14,908 to 4,258, block writes from 269,207 to 163,276, and time queries from 20,970 to 3,150.
In the main job, accepted connections fell from 23,601 to 1,946. Its 58,809 time queries, 11,538 of them at one master, did not fall. The changes were not measured one by one.
