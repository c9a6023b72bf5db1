# A late revalidation gave a directory's wrong name a timeout

**Problem.** With the [refresh after a move](1420-refresh-of-peers.md), a third node saw one of two exchanges of the same directories. A log of its lookups showed the same execution in
the failures that I read, for a directory Y that is first named `b`:

| Step | Thread 1 | Thread 2 | The kernel's entry of Y |
| --- | --- | --- | --- |
| First exchange | Revalidates `b`, and waits for a lock | Looks up `a`, and gets Y | Moves to `a` |
| Second exchange | Gets Y with a timeout of 1 s | | Stays at `a`, and gets that timeout |

`fuse_dentry_revalidate` compares only the node id, and moves nothing. The node took the request for a lookup that moves the entry to `b`, so no lock covered `a`.
The earlier rule, `MayReturnToEarlierName`, covers only a reply that is unapplied when the next one is sent.

**The refresh was not the cause.** It only supplied the two threads. Two processes that call `stat` give the same wrong answer without it.

| Runs of 200 double exchanges, on a loaded machine | Wrong, before | Wrong, after |
| --- | --- | --- |
| With the refresh | 22 of 72 | 0 of 138 |
| Two processes that call `stat` on the third node; "before" has no refresh | 2 of 25 | 0 of 22 |

| Option | Verdict |
| --- | --- |
| No timeout for a reply that moves the entry | On paper: a second late revalidation finds the entry in place. A move to another parent also needs its timeout, or the thread's next lookup counts as a retry. |
| Never again a timeout for a name that the entry has left | On paper: a directory that is renamed and renamed back would cost a request in every path walk. |
| No timeout for such a name, if the lookup was read within 1 s after the move was applied | Chosen. It also covers a local `rename` that a peer undoes. |

It assumes that a thread sends its revalidation within 1 s after it has found the entry. A longer delay matters only if the directory also leaves and regains its name meanwhile.

## A rename onto an ancestor

`rename("d/a", "d")` once gave `EISDIR` instead of `ENOTEMPTY` in `test_random_operations.py`. A call that may have no retry left gives each lookup of the removed name a private alias,
so the source's parent and the target were two entries, and the kernel missed that one contains the other. An earlier `ESTALE` of the thread reproduces it every time.
The target now gets the node of that ancestor. Which event had used up the retry in that run was not traced.

That was not the test's cause: it still failed in 3 of 12 runs. A trace showed that the rename guard had answered the target as absent, so the kernel sent the RENAME,
and `RenameEntry` compared the positions only if a directory moves. It now does so for a file whose target is a directory too.
6 of 88 runs still failed: when the kernel looked the target up twice, the second lookup had forgotten the source's parent, and got an alias. With that parent kept, 72 of 72 passed.
