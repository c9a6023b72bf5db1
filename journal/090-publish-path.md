# Where a publish spends its time

**Problem.** With per-name locks, the first 16-node run on a quiet machine gave 15,000 to 17,000 files/s in `hot-directory`,
5,200 to 5,900 in `shots` and 4,800 to 5,000 `handoff` steps/s: 2.4, 1.25 and 1.55 times MooseFS without syncs. Half of the
CPUs were idle. Runs below last 2 to 3 s, on 32 vCPUs with Linux 6.18 and one virtio disk. Repeats differ by 5 to 10%, so a
smaller difference is noise. Most options have two runs; they guided the choice, and [entry 1801](1801-one-machine-figures-of-earlier-releases.md) has the final figures.

**Method.** Temporary timers around each FUSE request, log record and journal batch, beside the disk's counters:

| Mean, µs | `hot-directory` | `shots` | `handoff` |
| --- | --- | --- | --- |
| `FLUSH` (close) | 2,400 | 3,600 | 1,060 |
| One log record, both replicas | 1,890 | 2,760 | 970 |
| One journal batch: write and flush | 910 | 1,400 | 600 |
| `LOOKUP` | 230 to 700 | 330 | 250 |
| `CREATE`, `WRITE` | 60, 22 | 110, 30 | 185, 29 |

The disk is the limit. All 32 replicas share one virtio queue. `fio` gets 31,000 synchronous 8 KiB writes/s from it with 16
writers (510 µs each), 22,000 of 64 KiB, and 2,750 MiB/s. A request costs about 20 µs plus its bytes, and latency grows with
every request that is added.

**Each change by itself.**

| Change | Result | Kept |
| --- | --- | --- |
| Write the first 512 MiB of a new disk file | `shots` 4,780 → 6,830; `hot-directory` 16,560 → 17,930; `handoff` unchanged | Yes |
| Poll for 1 ms instead of 200 µs | `handoff` 5,110 → 6,130; `shots` 6,830 → 7,330; `hot-directory` 17,930 → 19,300. Idle CPU time fell from 51% to 44%. | Yes |
| No polling | `handoff` 4,775 → 3,435; `hot-directory` and `shots` unchanged. Busy CPU time fell from 47% to 29%. | Switch `uses_busy_polling` |
| 4 records in flight instead of 2 | `shots` 7,410 and 7,200 → 8,660 and 8,370; `hot-directory` +5% | Yes |
| 1, or 8, records in flight | `shots` −12% against 2; 8 equals 4 | No |
| Huge pages for the heap | `frames` 2,680 and 3,020 → 3,000 and 3,300; `shots` +5%; `hot-directory` +4% | Yes |
| jemalloc, mimalloc | No difference | No |
| An unlink's locks at its lookup, during a run of unlinks | `hot-directory` unlinks 6,200 to 7,300 → 6,860: no gain alone, because the inode's disk read dominated | Yes |
| The lock master caches the inodes that it has read | Those unlinks 6,860 → 9,350, together with the two rows on polling and records | Yes |
| 2 journal batches in flight | `hot-directory` −8%, the others unchanged; each batch took 30% longer | No |
| A thread with `pwritev` and `fdatasync` instead of io_uring | `handoff` −12%, `hot-directory` −10% | No |
| A linked `fdatasync`, or a separate flush, instead of `RWF_DSYNC` | `handoff` −11% for both | No |
| `RWF_DSYNC` on data and record in parallel, instead of one flush after both | `shots` −12% | No |
| 64 KiB data always inside the journal, written twice | `shots` 6,135, against 7,600 when always written once beside it | Only while the disk is lightly loaded |
| No `sched_yield` while polling | No difference, with idle or saturated CPUs | No |

**Wrong guesses.**
- A record takes two batch times, so pipelining the journal looked like a 25% gain. The disk was already saturated: more
  batches in flight only made each slower. The experiment ignored crash safety, which saved writing that part.
- The kernel's write counter suggested 35,000 writes/s, the disk's limit. It counts each flush request as a write too.
- Fewer records in flight should have meant larger batches. The store batches anyway, and a record held back in the log
  misses a batch on both replicas.

**Pre-writing is a one-time cost moved to creation.** A flush after a write into a hole also writes ext4's extent metadata.
A raw device, or a file in steady use, has no holes. Past the pre-written part, a new file runs at the lower rate once.

**What is left.** A batch with direct data is two writes and a flush. A log-structured store, whose journal is the data's final
location, would make it one, worth an estimated 25% in `shots`. Forwarding creates to a stripe's owner was not built, because
bucket locks reach the target and the disk, not the lock round trip, is the limit.

## A second look, with kernel tracing

Tracepoints of the block layer, the work queues and io_uring, over 0.5 s of each case. Means in µs:

| | `handoff` | `hot-directory` | `shots` |
| --- | --- | --- | --- |
| One write, from submission to completion | 597 | 867 | 683, then 714 for the flush |
| The device: write; flush | 109; 68 | 139; 84 | 363; 212 |
| Waiting for the kernel worker that completes direct writes | 151 | 253 | 197 |

The device is not the only serial resource. The disk has one interrupt, and the kernel completes every write and starts every
flush on that CPU, which was 78% busy. A sixth of its time went to interrupts that it sent to other CPUs. This ext4 has no journal, so
a fifth of the flushes also write the file's inode first, for its new mtime; no unprivileged call prevents that.

| Change | Result | Kept |
| --- | --- | --- |
| `IORING_SETUP_COOP_TASKRUN`, three alternating runs | `handoff` 5,637 (4,910–6,498) → 6,645 (6,244–6,916); `hot-directory` 19,427 (17,556–22,620) → 23,364 (22,023–23,936); its unlinks 9,499 (8,202–11,040) → 11,481 (10,544–13,425); `shots` within the noise. It won every pair, but the ranges overlap. | Yes |
| Keep the nodes off the interrupt's CPU, two runs | +1% | No |
| Data always before its record; a lower load limit for journaled data; 3 ms of polling; one run each | Within the noise | No |

**The floor of `handoff`.** A step has 1.26 log records of 0.85 to 0.93 ms each, 8.5 FUSE requests whose callers must be woken on
idle vCPUs, and about 8 network hops. At an estimated 60 and 50 µs for the last two, that is 2.0 ms; three times the peer's rate
allows 1.8 ms, at a disk load that would lengthen each flush. Forwarding a lookup's reply, or granting the inode with the entry,
would save at most 5%, and was not built.

**Sustained `frames` is limited by the disk.** `fio` alone, writing one file with flushes, gets 1,500 MiB/s for the first
28 GiB and 450 MiB/s from then on.
