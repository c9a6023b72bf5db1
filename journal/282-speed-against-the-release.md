# Speed against release 0.1.0

## Question

Write-back, the kernel boundary, the store's index, placement and link encryption all changed after release 0.1.0 (`e5a90b0`).
Each is on the publish path. What did they cost or gain together?

## Method

The release, commit `3bee21f` and MooseFS ran in turn, three times, under one load generator.
[Entry 1801](1801-one-machine-figures-of-earlier-releases.md#against-the-peers) has the machine, the commands and the figures of MooseFS. No run had an error or a wrong answer.
Cells are medians and ranges. A ratio above 1 means that the new code is faster; it is bold if the new median is outside the release's range.

| Case | 0.1.0 | `3bee21f` | Ratio |
| --- | --- | --- | --- |
| `hot-directory`, files/s | 22,072 (20,760–22,586) | 20,821 (20,151–21,232) | 0.94 |
| `hot-directory`, p99, ms | 12.1 (11.6–12.4) | 12.9 (10.2–15.1) | **0.94** |
| `hot-directory`, read-backs/s | 47,944 (42,836–49,205) | 46,484 (45,584–48,044) | 0.97 |
| `hot-directory`, unlinks/s | 10,988 (10,483–11,525) | 11,614 (10,817–12,085) | **1.06** |
| `shots`, files/s | 8,987 (8,456–9,095) | 9,264 (9,201–9,796) | **1.03** |
| `shots`, p99, ms | 16.1 (14.4–19.5) | 13.2 (12.9–13.5) | **1.22** |
| `shots`, unlinks/s | 21,138 (17,986–22,559) | 22,133 (21,600–23,186) | 1.05 |
| `frames`, files/s | 3,405 (2,836–3,692) | 3,206 (2,955–3,648) | 0.94 |
| `frames`, p99, ms | 92.9 (76.4–101) | 71.6 (64.3–78.1) | **1.30** |
| `frames`, read-backs/s | 6,856 (6,832–7,549) | 6,150 (5,832–7,627) | **0.90** |
| `frames`, unlinks/s | 21,311 (21,083–21,720) | 19,267 (18,508–20,206) | **0.90** |
| `end-to-end`, files/s | 5,557 (5,181–5,703) | 5,545 (5,087–5,671) | 1.00 |
| `end-to-end`, p99, ms | 25.9 (24.2–28.2) | 25.9 (23.7–28.8) | 1.00 |
| `end-to-end`, second read-backs/s | 77,245 (75,044–78,064) | 65,859 (63,864–71,316) | **0.85** |
| `end-to-end`, unlinks/s | 23,543 (22,550–24,074) | 21,258 (20,948–22,897) | **0.90** |
| `small-writes`, MiB/s | 86.8 (75.3–87.5) | 76.7 (62.9–77.8) | 0.88 |
| `small-writes`, p99, ms | 113 (110–123) | 126 (126–167) | **0.90** |
| `small-writes`, unlinks/s | 695 (577–710) | 1,168 (940–1,286) | **1.68** |
| `hot-directory --busy`, files/s | 7,222 (5,755–7,547) | 6,688 (5,350–7,378) | 0.93 |
| `hot-directory --busy`, p99, ms | 34.3 (31.4–40.8) | 35.8 (35.0–36.6) | 0.96 |
| `hot-directory --busy`, unlinks/s | 2,279 (2,049–2,448) | 2,091 (2,020–2,710) | 0.92 |
| `end-to-end --busy`, files/s | 1,241 (1,142–1,467) | 1,289 (1,135–1,324) | 1.04 |
| `end-to-end --busy`, p99, ms | 126 (115–128) | 123 (118–128) | 1.02 |
| `end-to-end --busy`, second read-backs/s | 11,942 (10,470–12,468) | 9,959 (9,312–10,679) | **0.83** |
| `end-to-end --busy`, unlinks/s | 2,842 (2,387–3,082) | 3,903 (3,861–3,970) | **1.37** |
| `handoff`, steps/s | 6,379 (5,838–6,473) | 6,017 (5,489–6,173) | 0.94 |
| `assets`, loads/s | 53,946 (34,148–59,764) | 57,221 (56,232–61,709) | 1.06 |
| `stream` write, MiB/s | 1,817 (1,602–2,070) | 1,778 (1,540–2,059) | 0.98 |
| `stream` read, MiB/s | 3,084 (2,883–3,101) | 2,886 (2,720–3,665) | 0.94 |
| `stream` shared read, MiB/s | 8,062 (2,652–8,352) | 6,225 (2,336–6,602) | 0.77 |

## Result

- Publishing is about as fast as in the release. Of the publish rates, only that of `shots` is outside the release's range, 3% above its median.
- Small writes and publishes with busy cores did not become faster. The `small-writes` rate was lower in two rounds of three, and its p99 higher in all.
- The p99 of `shots` and `frames` fell. Unlinks became faster after `small-writes` and `end-to-end --busy`.
- Read-backs after `frames` and `end-to-end` lost 10 to 17%, and unlinks there 10% without `--busy`. The cause was not investigated.
- The shared read was 12 to 25% slower in each round, although its median is within the release's wide range.

Three runs of 3 s on a shared host cannot resolve differences of a few percent.
