# A profile-guided build

**Problem.** On 16 nodes, every event loop is saturated by `end-to-end`, so the rate follows the CPU time of a publish. The profile is flat: 37% of a loop's time is in the program, in which no function has 2%.

| Source of the profile | Verdict |
| --- | --- |
| A file in the repository | Generated data that each change outdates. |
| The simulation | It needs no root, but never runs the real runtime, the cipher or `/dev/fuse`. |
| **`wutong bench suite` on a local cluster, during the build** | Chosen. It covers small and large files, reads and deletions. |

A first version recorded only the load generator, because `local down` kills the nodes before they write their counters.

## Measurements

Medians and ranges of three alternating runs of 2 s, on 16 nodes, 32 vCPUs and Linux 6.18, at c8e65860. Both builds have the same source.

| | Default build | Profile-guided, with ThinLTO | Ratio |
| --- | --- | --- | --- |
| `end-to-end --busy`, per second | 2,992 (2,026-3,184) | 3,348 (2,524-3,407) | 1.12 |
| Its loops' CPU time per publish, ms | 3.45 | 2.95 | 0.85 |
| `end-to-end`, per second | 4,535 (2,654-4,567) | 4,637 (3,791-5,288) | 1.02 |
| `hot-directory --busy`; idle, per second | 10,945; 17,849 | 11,656; 18,500 | 1.06; 1.04 |
| Cold build on 32 cores, s | 159 | 398 | 2.5 |

The ranges of the rates overlap; the CPU time fell in all five cases, by 4 to 15%.

**Decision.** It is a script of its own, and neither `build.sh` nor the package uses it. It needs root and FUSE, takes 2.5 times as long, and only benchmarks have run on its program.
Make it the package's build once the tests on real mounts pass with `WUTONG_BINARY=build-optimized/wutong`. ThinLTO alone and `-O3` were not measured.
