# Three failures of a start at 600 nodes

**The map did not arrive.** On 600 one-core machines, a new cluster never became available: 1,269 fences in three minutes. The send window
(112) released the delta with 9,600 new groups at about 25 nodes a second, while heartbeat responses passed it. The nodes at the end of the
queue could not use their renewals and were fenced; each fence made another delta, and each rejoin fetched a snapshot. The controller
sent 100 MB/s, and 6 GB in all. The control channel now bypasses the window, and maps are compressed. With both, which were not
measured separately, the cluster was healthy after 18 s. A rejoin still fetches a whole snapshot.

**Two nodes needed a second incarnation.** They were the master of the root directory and its successor. All 600 nodes connect to it at once,
each pending call starts a probe on a further connection, and the probes waited longer than the eviction age. The rule for congestion
(072) needs three unrelated pairs, and all these reports name one node. Reports now do not age while their node accepts 16 or more
connections per heartbeat. One restart of 600 and three starts of 400 had no eviction afterwards. The earlier run's two
incarnations have no logs, so the same cause there is an inference.

**Relayed reports fell back to all pairs.** With 600 processes on a busy machine, the relay of empty lock reports (111) missed its 1.5 s.
Every master then asked every node, for 16 groups, once a second: 600 MiB per node, and no recovery in 200 s. The timeout now grows with the
groups that are changing their master, up to 30 s, and is unchanged for one failure. 600 machines then restarted in 26 s.
