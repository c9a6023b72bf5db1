# A profile-guided build

**Problem.** On 16 nodes, every event loop is saturated by `end-to-end`, so the rate follows the CPU time of a publish. The profile is flat: 37% of a loop's time is in the program, in which no function has 2%.

| Source of the profile | Verdict |
| --- | --- |
| A file in the repository | Generated data that each change outdates. |
| The simulation | It needs no root, but never runs the real runtime, the cipher or `/dev/fuse`. |
| **`wutong bench suite` on a local cluster, during the build** | Chosen. It covers small and large files, reads and deletions. |

A first version recorded only the load generator, because `local down` kills the nodes before they write their counters.
