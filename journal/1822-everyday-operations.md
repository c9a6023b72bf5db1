# Everyday operations, and streams, on the final code

## Exclusive locks ahead of `chmod -R`

In single runs on a loaded machine, the worst ratio among the changes was `chmod -R`: half the speed of MooseFS with syncing, followed by `cp -al` at 0.8.
On 1,000 files that two peers had read, `chmod -R` took 1,464 ms, and 439 ms when repeated. So two thirds were the revocations of the peers' locks, one file at a time.

The prefetcher already counts consecutive files that are looked up and opened. It now counts those that are updated too, and requests X for as many further files, up to 8.
A window of 128, as for unlinks, was rejected on paper: `chmod` of a few frames would make the writers of many others commit.
In the simulation, with round trips of 1 ms, 200 such updates took 468 ms, and 305 ms without a peer's lock. They now take under 345 ms.

## Measurements

Medians and ranges of three alternating runs on 32 otherwise idle AMD EPYC vCPUs with Linux 6.18, on 6 nodes. Every result was verified.
MooseFS syncs for the changes, where it ran only as root and only twice: its third run reached the benchmark's timeout, as did its run at ten times the files.
**Bold** ratios miss the target, which is 1 for reads and 1.5 for changes.

| Operation, ms | Wutong | MooseFS | Ratio | Wutong, ordinary user | Ratio |
| --- | --- | --- | --- | --- | --- |
| `python_import_cold` | 376 (347–452) | 1,042 (1,013–1,169) | 2.77 | 686 (662–694) | 1.42 |
| `python_import_warm` | 988 (873–1,103) | 5,734 (4,694–5,736) | 5.80 | 2,312 (2,279–2,559) | 2.07 |
| `program_start_warm` | 104 (98–129) | 3,514 (3,385–3,875) | 33.79 | 676 (642–743) | 4.70 |
| `git_clone`, change | 524 (511–540) | 1,782 (1,707–1,857) | 3.40 | 565 (514–580) | 3.15 |
| `git_status_cold` | 160 (84–170) | 345 (336–398) | 2.16 | 174 (153–205) | 2.01 |
| `git_status_warm` | 70 (32–72) | 133 (115–228) | 1.90 | 78 (60–81) | 2.23 |
| `compile_warm` | 900 (844–908) | 1,951 (1,869–2,055) | 2.17 | 886 (873–949) | 2.19 |
| `cache_write`, change | 229 (221–233) | 1,154 (1,075–1,234) | 5.04 | 230 (216–247) | 5.02 |
| `cache_read_cold` | 104 (90–112) | 285 (250–294) | 2.74 | 138 (126–140) | 1.98 |
| `cache_read_warm` | 24 (18–25) | 25 (21–25) | 1.05 | 22 (19–24) | **0.78** |
| `cache_copy`, change | 437 (430–457) | 1,443 (1,399–1,487) | 3.30 | 427 (398–450) | 3.38 |
| `frame_write_8k`, change | 611 (574–678) | 800 (758–843) | **1.31** | 623 (572–648) | **1.28** |
| `sequence_play_cold` | 108 (107–114) | 153 (138–206) | 1.42 | 121 (112–122) | 1.35 |
| `sequence_play_warm` | 44 (37–46) | 35 (34–41) | **0.80** | 43 (36–48) | **0.79** |
| `ls_long_cold` | 228 (213–253) | 101 (86–118) | **0.44** | 309 (306–361) | **0.33** |
| `ls_long_warm` | 50 (48–70) | 100 (87–114) | 2.00 | 147 (139–161) | **0.69** |
| `sequence_renumber`, change | 717 (699–743) | 891 (881–901) | **1.24** | 771 (749–809) | **1.16** |
| `texture_pread_cold` | 169 (160–190) | 211 (198–230) | 1.25 | 182 (173–192) | 1.24 |
| `texture_pread_warm` | 32 (29–33) | 35 (32–37) | 1.09 | 36 (31–40) | **0.92** |
| `texture_mmap_cold` | 106 (102–114) | 218 (204–229) | 2.06 | 229 (211–265) | 1.01 |
| `texture_mmap_warm` | 63 (57–65) | 71 (66–76) | 1.13 | 63 (51–65) | **0.98** |
| `log_append`, change | 182 (181–188) | 790 (756–823) | 4.34 | 245 (172–290) | 3.22 |
| `log_open_append_close`, change | 227 (200–231) | 952 (915–989) | 4.19 | 255 (208–264) | 3.73 |
| `tar_extract`, change | 2,340 (2,229–2,362) | 5,582 (5,444–5,720) | 2.39 | 1,360 (1,176–1,470) | 4.10 |
| `cp_archive`, change | 1,886 (1,828–2,039) | 5,044 (4,932–5,157) | 2.67 | 1,921 (1,828–2,144) | 2.63 |
| `cp_archive_8_processes`, change | 550 (489–588) | 2,524 (2,499–2,550) | 4.59 | 478 (453–586) | 5.28 |
| `rsync_archive`, change | 3,721 (3,318–4,017) | 8,595 (8,519–8,671) | 2.31 | 3,458 (3,272–3,689) | 2.49 |
| `rsync_unchanged_cold` | 156 (146–184) | 152 (137–166) | **0.97** | 163 (144–164) | 1.02 |
| `find_names_cold` | 34 (28–36) | 48 (44–50) | 1.41 | 29 (28–31) | 1.45 |
| `find_sizes_cold` | 94 (91–136) | 109 (98–110) | 1.16 | 95 (94–111) | 1.12 |
| `find_sizes_warm` | 59 (58–90) | 108 (93–113) | 1.83 | 73 (73–74) | 1.40 |
| `tar_create_cold` | 351 (344–510) | 1,070 (1,033–1,135) | 3.05 | 376 (349–414) | 2.74 |
| `tar_create_warm` | 128 (128–166) | 508 (472–540) | 3.97 | 137 (124–138) | 3.24 |
| `chmod_recursive`, change | 839 (762–918) | 608 (565–650) | **0.72** | 840 (818–894) | **0.72** |
| `cp_hard_links`, change | 859 (833–971) | 1,441 (1,408–1,474) | 1.68 | 1,053 (1,027–1,135) | **1.37** |
| `find_delete_by_age`, change | 314 (300–369) | 412 (407–418) | **1.31** | 332 (311–354) | **1.24** |
| `rm_recursive`, change | 719 (675–795) | 700 (673–726) | **0.97** | 751 (738–886) | **0.93** |

| Miss | Cause |
| --- | --- |
| Cold `ls -l` | Two LOOKUP and two GETXATTR requests per file, and a GETATTR if it is under 1 s old. It needs [READDIRPLUS](1641-timeouts-for-file-names.md). |
| Serial changes of names and modes | Each call waits for one record on two replicas, about 0.55 ms. MooseFS syncs one changelog on one server. |
| `tar -x` needs 4 records per file, and `cp -a` 3, not 2 | Each SETATTR or SETXATTR is durable when it returns: three and two of them, and then the `close`. |
| Ordinary user | The kernel never caches the ACL of the mount's root: 74,841 GETXATTR requests in the imports and starts, against under 200 for root. Through a bind mount of a subdirectory, `program_start_warm` takes 93 ms instead of 676. A hidden FUSE root would fix it, and was not built. |
| Other bold reads, and `frame_write_8k` | Not traced. The warm reads of large files come from the page cache on both systems. |

Without the prefetch of X, `chmod_recursive` took 948 (832–971) ms, and `cp_hard_links` 836 (821–910). So it gains about 11% in the first, within the noise, and nothing in the second.
These trees have 20 files per directory and no network latency. It stays for the round trips that the simulation shows.

## Streams

| MiB/s | 0870ca8 | Final | Ratio; target | Overlapped uploads |
| --- | --- | --- | --- | --- |
| One stream writes | 681 (675–798) | 937 (316–980) | 1.4; 1.5 | 1,133 (1,085–1,257) |
| One stream reads | 1,178 (699–1,201) | 1,599 (320–1,682) | 1.4; 1.5 | |
| Eight streams write | 835 (326–939) | 1,330 (285–1,364) | 1.6; 2.5 | 1,501 (1,092–1,534) |
| Eight streams read | 1,182 (302–1,453) | 2,796 (1,331–3,017) | 2.4; 2.2 | |
| 32 MiB frames are written | 697 (428–788) | 559 (539–662) | 0.8 | 924 (918–1,025) |
| They are played | 1,147 (274–1,154) | 312 (286–1,654) | 0.3; 2 | |
| Publish beside eight streams, ms | 53 (1.6–58) | 1.5 (1.2–34) | 1 ms alone | |

Both versions have phases at about 300 MiB/s. The first use of the virtual machine's memory is a guess, and was not tested. Playback was hit in two of the final code's runs, so its
median says little; the best runs have a ratio of 1.4. The short publishes are probably from such phases too, so that target counts as missed.

The last column is a throw-away prototype that lets 16 block writes per file run in the background, and waits for them only in a flush. Its records can precede their data,
so it only bounds the gain: 21% for one stream, 13% for eight, and 65% for frames. A correct version must let a commit start while the previous one holds the file's content mutex.
Eight streams would still miss: the loop's reads of `/dev/fuse` [bound them](1442-bulk-pool-and-readahead.md).

| | 0870ca8 | Final |
| --- | --- | --- |
| Cached `pread` of 4 KiB, µs; ext4 takes 0.9 to 1.2 | 30 (29–30) | 1.28 (1.15–1.34) |
| 64 scattered faults in 256 MiB: fetched; in the page cache, MiB | 203; 154 | 17; 15 |

`assets` ran at 23,836 loads/s, 5.5 times MooseFS's 4,313, against a target of 9. A load is still four requests.
