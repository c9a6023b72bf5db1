# Random overwrites

**Problem.** A window was rewritten at 32 extents, which 16 overwrites of 4 KiB reach: 1 MiB for 64 KiB.

A higher limit *N* makes rewrites rarer and map pages larger, and each commit logs the whole page. With *w* writes per page and commit, one write costs about
2 MiB/*N* + 1.4 KiB × *N*/*w*. That is least at *N* = 38√*w*. So 32 was right for one write per commit, and wrong for buffered writes.

| Option | Verdict |
| --- | --- |
| A fixed limit of 384 | A synchronous 4 KiB write would log up to 700 KiB. |
| A block of extents for each fragmented window | A format change. Estimated at 7 for synchronous writes, because the store journals small blocks and writes them again. Not built. |
| *N* = 32√*w*, and buffer until the data is 16 times the metadata | Chosen. |

The garbage rule also had to count the new bytes as live, or a large commit caused the rewrite by itself. Small blocks of one commit now share a request.

`bench/overwrites.py`, disk bytes per replica and byte written, one run each:

| File, writes, writes per `fsync` | Before | After |
| --- | --- | --- |
| 64 MiB, 65,536, no `fsync` | 11.92 | 1.84 |
| 1 GiB, 2,000, no `fsync` | 3.37 | 3.17 |
| 1 GiB, 50,000, no `fsync` | 14.84 | 1.76 |
| 64 MiB, 65,536, 256 | 13.97 | 2.03 |
| 64 MiB, 20,000, 16 | 15.87 | 5.24 |
| 64 MiB, 5,000, 1 | 19.46 | 19.61 |

The last two rows exceed 4. Lowering them needs a log of changes to a page, in place of its image.
