# A listing beside a lone writer

**Problem.** With a peer listing a directory in a tight loop, recreating its names took 2.5 times as long.

**Wrong guesses.** The test ran both in threads of one Python interpreter; with separate processes the factor was 2.0. Shared mode,
with a lock per name, was the next suspect, but with one listing per 100 ms it costs only 1.1. Even `close`, which takes no lock,
had doubled. The cause was head-of-line blocking: all pages of a listing reach a master together and took its event loop for about a
millisecond, and a recreation visits the loops of the writer and of its replica about twelve times.

| Option | Verdict |
| --- | --- |
| Limit the rate of listings | Moves the slowdown to the lister. Not built. |
| Send only the changed buckets | Needs a change log at each master, and a tight loop would just list more often. Not built. |
| Run scans in short steps, after everything else that is ready | Chosen. One step per 100 µs still runs on a saturated loop. |

Writer's time with a lister, divided by its time alone. Three nodes on one noisy 8-core virtual machine, three alternating runs:

| Variant | 10,000 names | 1,000 names |
| --- | --- | --- |
| Before | 1.78, 1.78, 3.99 | 1.98, 2.64, 1.96 |
| Steps of 32 rows, pages of 512 | 1.67, 1.82, 1.69 | 2.05, 1.95, 1.95 |
| Steps of 16 rows, pages of 256 (chosen) | 1.64, 1.51, 1.46 | 1.56, 2.18, 1.56 |

A listing of 10,000 names beside the writer took 46 to 58 ms before and 48 to 49 ms after. That is about the time of a first listing
without a writer; a cached one takes 7 ms. What remains for the writer is spread over sending pages, waking the index threads and
staging, all on the only three event loops.

## The large scenarios at full size

Nothing degraded with size. The kernel runs one unlink at a time per directory and mount, so scenario 18 now uses eight mounts.

| Scenario | Result |
| --- | --- |
| 18: two million entries, eight nodes on 8 cores | Created in 415 s, removed in 753 s, space back 3 s later |
| 18, on a full volume | Created in 442 s, removed in 976 s, space back 3 s later |
| 26: two million files through a mount with a budget of 64 MiB | 37 MiB after 125,000 files, at most 43 MiB; rounds of about 3 s to the end |
