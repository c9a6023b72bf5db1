# Alternatives on the publish path

**Problem.** Four design choices had been made on paper. Each alternative was built as a setting or a small temporary patch, and
run on the machine of [090](090-publish-path.md) with `--seconds 2 --keep`. Cells list every run. Differences under 10% are noise.
None beat the default, so nothing changed.

**Directory lock with a minimum hold time.** `uses_name_locks=false`, plus a patch by which the lock client postpones a revoke
until the hold time after an X grant has passed. These clusters pre-wrote 64 MiB per disk. The last row is from 4 s runs.

| `hot-directory` | 16 nodes, files/s | p99, ms | 64 nodes, files/s | p99, ms |
| --- | --- | --- | --- | --- |
| No hold time | 724; 689 | 167; 150 | 425; 446 | 903; 923 |
| 2 ms | 1,296 | 156 | 555 | 1,197 |
| 20 ms | 1,613 | 549 | 711 | 3,104 |
| **Per-name locks** | 15,254 | 23 | 19,616 | 48 |

A hold time doubles the rate at best, and 20 ms triples the p99. Only one node writes at a time.

**Stripe count**, `hot-directory` on 16 nodes. One stripe costs 14%; from 4 on, the shared disk is the limit. The default stays
at 16, because on separate machines each stripe adds a lock master and a disk. This run cannot show that.

| `stripe_count` | 1 | 4 | **16** | 64 |
| --- | --- | --- | --- | --- |
| Files/s | 19,759; 18,457 | 22,720; 21,865 | 22,887; 21,452 | 22,705; 21,456 |

**Where 64 KiB of file data goes.**

| Option | `shots`, files/s | p99, ms | `single-task`, files/s | Its read-backs/s |
| --- | --- | --- | --- | --- |
| **Attached to the log record** | 8,134; 8,071 | 17; 17 | 1,147; 1,207 | 2,688; 3,114 |
| Written before the record (`kMaxAttachedBytes` 0) | 7,101; 7,586 | 17; 16 | 851; 762 | 3,197; 3,208 |
| Inline in the inode and record (limit 128 KiB) | 5,071; 4,205 | 45; 48 | 1,147; 1,051 | 5,062; 4,368 |

Writing first adds a serial flush, which costs one task 31%. Inline data is written twice, to the log and home, which costs
`shots` 43%; it speeds up a lone reader by 60%, because the data arrives with the inode.

**Polling against sleeping** (`uses_busy_polling`). Cores are the sum over 16 nodes.

| | **Polling** | Sleeping |
| --- | --- | --- |
| `hot-directory`, files/s | 20,900; 21,518 | 14,390; 18,090 |
| its cores | 14.7; 14.5 | 9.6; 10.7 |
| `shots`, files/s | 8,134; 8,071 | 7,810; 7,839 |
| `single-task`, files/s | 1,147; 1,207 | 969; 1,037 |
| `handoff`, steps/s | 5,853; 5,496 | 3,874; 3,998 |
| At 1,000 files/s: p50, ms | 0.94; 0.96 | 1.58; 1.48 |
| At 1,000 files/s: cores | 5.4; 5.5 | 1.8; 1.7 |

This is a real trade-off: at a light load, polling costs a quarter of a core per node for 0.6 ms. It stays on, because a node polls
only while the machine has an idle CPU.

**Wrong guess.** Sustained `frames` at 1,000 files/s fell behind after about 10 s, when the pre-written part of the disks was used up,
so writes into holes looked like the cause. With everything pre-written it fell behind too, from the first interval. The cause is open;
the next step is a 60 s `fio` run.
