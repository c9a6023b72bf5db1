# `fallocate` did not keep its space

**Problem.** The reservation was a set of ranges in one node's memory. It ended at `close`, at a peer's change and after one write of each byte, and a fence, drain or repair could take its space.
Thirteen reproductions were about its special cases. In one, 14 of 120 MiB of mapped stores were dropped.

| Option | Verdict |
| --- | --- |
| Return `EOPNOTSUPP` | glibc then writes one byte for each block, which reserves nothing here, because blocks have any size. |
| Unwritten extents, with a durable cluster-wide counter | A new format, a counter that all nodes change, and planners that respect bytes that are on no disk. |
| Store zeros | No new format. Placement, repair, `df` and `st_blocks` count the blocks without further code. It costs a write of the range. |

**Chosen.** Stored zeros. The size changes first, in one transaction. The holes are then filled in steps of 8 MiB that change no contents, so peers use the file in between, and a fence only repeats the scan.

Every write goes to a new block, so stored bytes alone guarantee nothing. When a reservation fails and the range has no hole, the write takes a share of the space between 95% and 99%, and its commit compacts the window.
Each failed reservation has run a reclaiming survey, so it renews that share. The new block goes to the group of the old one, so that no disk grows.

**Rejected.**

- *Staging the zeros beyond the size, and raising the size last.* Any peer's change frees staged data, so the call would have to keep the lock for minutes.
- *Truncating back after a late `ENOSPC`.* A peer may have seen the size and mapped the range. The size stays, as it can on ext4.

**What it loses.** No byte beyond the size may be mapped, so `FALLOC_FL_KEEP_SIZE` only checks the free space for that part. It used to reserve it for appends while the file was open.
