# Time queries and the first publish

The variants are in the commit "Prototype a tag for orphans, and cheaper first publishes and epochs". None was kept.

## Who sends the time queries

**Problem.** In the main job [on 400 machines](1761-burst-on-400-machines.md), the queries of a directory's time had not fallen, and seemed to bound the rate.

**Most are not on its path.** That figure included the preceding burst. The job itself sent 54,780, which is 4% of its calls, and 7,923 to the busiest master. That also spans the benchmark's barriers and its final verification.
A trace of the same job on 48 nodes of one machine, in 8 directories, shows when they are sent:

| Phase | Directory | Queries | For each node and directory |
| --- | --- | --- | --- |
| Before the start | The parent | 39 | 0.8, for a permit |
| Publishing, which is timed | The frames' | 458 | 1.2, for a permit |
| The same | The parent | 175 | 3.6, of a settled time, until the node has S |
| Verification | The frames' | 983 | 2.6, of a settled time |
| The same, with its barriers | The parent | 450 | 9.4, as markers unsettle it again |

So 68% come after the timed phase, and the rest follow the nodes and directories, not the files. The permit is needed: without it, a node could estimate while another reports a settled time.

Asking for S after one settled answer instead of three cut the queries from 1,919 and 2,250 to 1,204 and 1,477. But when 64 simulated nodes returned to an idle directory, all calls rose from 396 to 581, probably because the writers must revoke that S.

## The first publish

Median round trips on 64 simulated nodes, without a rename. The target is six. **It is missed**, and the present figures exceed the 8 to 13 of [1421](1421-round-trips-of-a-publish.md); what added to them was not traced.

| Variant | All run `mkdir`: median; slowest | One node makes it, and all arrive at once | The same, 200 ms apart | All return to an idle directory | The same, 200 ms apart |
| --- | --- | --- | --- | --- | --- |
| Now | 14; 14 | 25 | 8 | 14 | 7 |
| Request the bucket's lock together with IX | 14; 14 | 24 | 8 | 13 | 6 |
| Stripe an empty directory for its first reader | 13; 15 | 25 | 8 | 14 | 7 |
| Ask for S after one settled answer | 14; 14 | 25 | 8 | 10 | 7 |
| No time queries, which gives wrong times | 11; 12 | 17 | 7 | 4 | 6 |
| The first two, and no time queries | 13; 13 | 17 | 7 | 3 | 5 |

Even the unsafe variants stay above six in a new directory. In a trace of the second column on 16 nodes, the 18 round trips were: 5 for the parent's time; 2.5 for the name; 2.5 for S on the directory;
6 until IX, while the first writer revoked S and striped; 1 for the bucket; and 1 for the `close`. A second publish takes 2.

The early request for the bucket is the only variant without a measured cost. It saves at most one round trip, and none in a job's start. That did not justify a second path into the lock order.

**Wrong guess.** Striping was taken for the main cost. For a directory that exists, it is the parent's and the directory's time. By reading, the master reads its blocks again after each settling, and logs a block before the first permit.
Keeping the time that it has just stored is the next thing to try.
