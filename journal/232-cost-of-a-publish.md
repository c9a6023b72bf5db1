# What made publishing and the first listing slower

**Problem.** Against e5a90b0, `wutong bench suite MOUNTS end-to-end` on 16 nodes of one quiet 32-core machine fell from 6,153 to 5,295 publishes/s,
and from 1,430 to 1,190 with busy cores. The first listing afterwards fell from 28,000 to 7,000 names/s.

**Counters.** Per publish, over all nodes, including listing and read-back; one run of 3 s each at a load average of 14 to 18.

| | e5a90b0 | 8673a12 |
| --- | --- | --- |
| Log transactions; records | 4.07; 1.90 | 4.14; 1.93 |
| Remote calls | 9.9 | 10.3 |
| Flushes | 2.54 | 2.82 |
| Attribute invalidations | 1.0 | 2.9 |
| Scans at lock masters | 0.05 | 0.41 |
| Node CPU | 3.74 ms | 4.22 ms |

Write marks therefore add no record. The store wrote no checkpoint, and each node ran one space survey. Of the 13% more CPU, the largest part is
encryption: libcrypto has 4.2% of the samples. The rest is spread out, and no class gained more than 0.4%. The additional flushes may come from
rotating log groups, and the scans from readers that get S on a settled directory and prefetch its buckets; neither was traced.

**Decision.** Before `opendir` settled a directory, it asked up to 16 writers for their idle times, one after another. It now asks one, and then the
others in parallel: 2 round trips in place of 16, under the same condition. A busy directory usually still costs one such message. The wait for X
remains, because archivers compare the times from before and after a listing.

Medians and ranges of six alternating runs, at a load average of 25 to 72 from other work:

| Per second | e5a90b0 | Sequential queries | Parallel queries |
| --- | --- | --- | --- |
| Names listed, thousands | 33.3 (21.9–100.1) | 11.9 (6.9–42.9) | 21.6 (8.2–62.3) |
| Publishes | 2,009 (1,579–3,018) | 1,749 (1,530–3,168) | 2,230 (1,481–3,760) |
| Names listed with 32 busy loops, thousands; three runs | 8.2 (8.1–10.5) | 3.3 (3.0–3.7) | 3.1 (2.8–4.2) |

The listing was faster in five of the six pairs, and no faster with busy loops. The change is not on the publish path, so the difference in publishes
between the last two columns shows the size of the noise.

**Not done.** `DescriptorWatcher` re-arms epoll on every wait. That is what makes its waits level-triggered over Asio's edge-triggered reactor, and the
TCP and FUSE readers rely on it, because they stop before `EAGAIN`. Removing it needs a new interface. The loss in the publish rate remains.
