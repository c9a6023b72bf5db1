# Punching a hole in one transaction

**Problem.** A hole took one transaction per 64 MiB map page, so a crash could keep a part of it.

| Option | Verdict |
| --- | --- |
| One transaction with every page | A record holds 4 MiB, and reading the pages of a terabyte stalls the file. |
| One range in the inode, beside the truncation's mark | Two mechanisms, and a second hole must wait until the first has been freed. |
| A list of stale page ranges, which truncation uses too | Chosen. |

The transaction edits the two pages at the ends and lists those between. The orphan reclaimer frees them, also after a crash. A write
into a stale page frees from that page on; before, it had to free every stale page below it. That splits a range, so the list is
limited to 64, beyond which the writer or the puncher frees a range from its start. The call itself frees 16 pages after the commit, so
`st_blocks` is exact on return for holes of up to 1 GiB of data.

`HolePunchCrashPointTest` cuts the power after every simulator event of a hole across 20 pages.
