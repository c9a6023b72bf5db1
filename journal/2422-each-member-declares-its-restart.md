# Each member of a mount's state declares what a restart does to it

**Problem.** The saved state lists what it has, so nothing shows what it lacks. The set of large files was added without it, and a restart brought back the bug of [entry 634](634-evictions-blocked-the-event-loop.md).

| Option | Verdict |
| --- | --- |
| A wrapper type for each member, such as `Saved<T>` | On paper: it changes each use of hundreds of members, and a plain member still compiles. |
| A `static_assert` on each class's size | On paper: a `bool` fits into padding, and the fix is to change the number. |
| **A table beside the tests, compared with the headers** | Chosen. It takes 0.1 s, and names the member. |

`test_restart_state.py` covers every class in the headers of `fuse`, `fs/files/open_file_table.h` and `fs/session.h`.

**What it does not do.** It makes the author decide, and does not check the decision. The first table comes from one reading of the functions that save and restore.
The classes that `Session` contains count as reset as a whole, as at each fence. `fuse_linux`, the file locks' client and classes in `.cc` files are not covered.
No test yet compares scenarios with and without a restart.

That reading left two members whose reset may be visible, and neither was tried. `Handle::has_refused_write` lets a second refused write store its loss again.
`InterruptionBacklog::resumed_inodes` leaves a file listed as interrupted if a restart directly follows a crash.
