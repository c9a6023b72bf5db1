# `fallocate` reserved nothing beyond the size

**Problem.** Since [1282](1282-fallocate-stores-zeros.md), a preallocation is stored zeros, and no byte beyond the size could be mapped. `FALLOC_FL_KEEP_SIZE` therefore reserved nothing for appends.
The size also had to rise first, so a call that ran out of space left it changed.

1282 rejected zeros beyond the size, because it took them for staged data, which any peer's change frees. But staged data must be freed only because it is not zero.
Zeros beyond the size are what a hole would read as, so nobody has to resolve them.

**Chosen.** The inode records the end of those zeros, `preallocated_end`, for truncations and frees. `fallocate` stores the zeros, and raises the size last.
An append on a full cluster now takes the path of an overwrite, with the current size as its offset.

A peer can truncate the file between two steps. A second pass below the new size fills what that left; normally it stores nothing. It is also all that runs below feature level 3, whose nodes drop the field.

**Rejected: freeing the zeros after a failure.** A peer's concurrent `fallocate` may have succeeded because of them. ext4 and XFS keep a partial allocation too.

**Tests.** `PreallocationTest.SpaceBeyondTheSize*` and `LateFailureKeepsTheSize`.
