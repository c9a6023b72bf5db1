# What the fixes of release 0.3.1 cost

Release 0.3.0 against commit fb79f936, which has entries 1902 to 1941, in three alternating runs on a virtual machine with 32 AMD EPYC cores.
The first five rows are `wutong bench suite MOUNTS CASE --seconds 3` on 16 local nodes. The last two are one Python thread on one of them, for 2 s.

| Per second | 0.3.0: median (range) | With the fixes | Ratio |
| --- | --- | --- | --- |
| `end-to-end` | 4,412 (3,778 to 5,181) | 4,623 (4,417 to 4,779) | 1.05 |
| `mkstemp` | 4,251 (4,102 to 4,485) | 3,746 (3,447 to 4,066) | 0.88 |
| `hot-directory` | 18,235 (17,508 to 19,383) | 17,209 (13,096 to 18,523) | 0.94 |
| `handoff` | 4,537 (4,258 to 4,685) | 3,691 (2,303 to 4,259) | 0.81 |
| `small-writes` | 8.2 (7.6 to 8.3) | 6.0 (5.5 to 8.3) | 0.73 |
| Write of 100 bytes, and `fsync` | 1,958 (1,636 to 2,004) | 1,023 (949 to 1,137) | 0.52 |
| `O_TRUNC`, write of 4 KiB, and `close` | 991 (845 to 1,017) | 655 (560 to 712) | 0.66 |

The host withheld 73 s of CPU time from the second run with the fixes, which has every minimum but that of `end-to-end`; it withheld at most 15 s from any other.
The last two rows are the record that a first write waits for ([1910](1910-lost-writes-in-the-inode.md)). The ranges of `end-to-end`, `hot-directory`, `handoff` and `small-writes` overlap.
