# Cold playback at 0.3x, and the idle p99

Entries [1822](1822-everyday-operations.md) and [1802](1802-final-figures-on-one-machine.md) measured two losses against 0.2.1, and traced neither. **Neither reproduces as a loss of the program.**

**Method.** Two clusters of 16 nodes, of 0.2.1 and of 5ba412d3, ran on one otherwise idle virtual machine with 32 vCPUs, and were loaded in turn. The whole was run three times, with new clusters.

## Playback: the machine's first use of its memory

One mount wrote 16 frames of 32 MiB, and another read them. The disks were files on the local disk; 1822 had them on tmpfs, where writes need new pages too. After each playback, two probes ran that involve no node: direct reads of a local file, and `mmap` of 256 MiB with `MAP_POPULATE`.

| MiB/s; medians and ranges | 0.2.1 | 5ba412d3 | Ratio | Memory probe | Disk probe |
| --- | --- | --- | --- | --- | --- |
| First run after the machine's boot; 4 playbacks each | 400 (373–741) | 456 (306–472) | 1.14 | **325** (320–644) | 3,144–4,351 |
| Later runs; 8 each | 814 (737–872) | 1,043 (953–1,096) | **1.28** | 2,174 (1,227–2,210) | 3,562–4,679 |

While the guest touches pages that its host has not yet backed, the machine supplies 320 MiB/s of memory to any program. A playback fills the page cache with new pages, and so runs at about that rate with both versions.
The slow phases of 1822 had 274 to 326 MiB/s in nearly every row of both versions, and two of the new version's three playbacks fell in one. A benchmark of streams must therefore touch its memory first.

Writing those frames had medians of 677 and 628 MiB/s, with ranges of 247 to 816 and 292 to 723. That is 0.93x, and was not traced. 1822 has a prototype that overlaps the uploads.

## The idle p99

Each case ran for 2 s, twice on each cluster. The new cluster served more variants, and so was warmer in the first round. The table has only the second.

| Per second; p99 in ms | 0.2.1 | 5ba412d3 | The same without real-time priority |
| --- | --- | --- | --- |
| `end-to-end` | 4,326, 4,332, 4,523 | 5,045, 5,174, 5,034 | 4,839, 4,854, 5,458 |
| Its p99 | 46, 34, 59 | 26, 42, 48 | 28, 50, 27 |
| `shots` | 6,601, 6,877, 7,137 | 7,838, 7,889, 7,745 | 8,008, 6,891, 7,767 |
| Its p99 | 37, 51, 25 | 30, 33, 34 | 31, 50, 28 |

The p99 of one version varies by a factor of two between runs, which exceeds the difference that 1802 saw in three runs. The first round favours the new version more. Runs of 8 s, as in 1802, were not repeated, and neither was 8077d06d.

**Wrong guess.** Polling loops were thought to make the machine look busy, so that they get real-time priority and stop polling. Their policy was sampled every 20 ms, and under 1% of the samples were real-time in every run.
A prototype that withholds the priority from a loop that polls therefore changed nothing, and was dropped.
