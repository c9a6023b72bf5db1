# Changes that a fence can roll back

**Problem.** A change enters the cache when it is appended to the log, and its caller then waits for the record. Another process
on that node could read the new size, mode or name meanwhile. If the node was cut off, the fence rolled the change back. The history
checker had three exceptions that excused exactly this, on the assumption that the kernel's inode and directory locks hide the
interval. They do not for `stat`, `read`, a revalidating lookup, `wutong rm -r` or a killed caller.

| Option | Verdict |
| --- | --- |
| Apply to the cache only once durable | Every change would need a second copy of its blocks and local exclusion, and unlinks of one batch could not share a record. Not built. |
| Every read waits for the node's whole log | A flush for each `stat` on a publishing node. Kept only for changes that fail, which are rare because the kernel looks up first. |
| Read first, then wait | Cannot starve, but the reply can be older than the kernel's cache assumes. Used for listings and `lseek`, which it does not cache. |
| Wait per inode and per bucket, then read | Chosen. Without a concurrent change it is a comparison of two integers. |

`Change::Commit` marks its blocks by default, so new operations are safe unless they opt out. A stream of batched unlinks would
starve a `stat` of their directory, and with it every path walk, so a striped directory reports the current time instead of waiting.

Found on the way:

- A write or `O_TRUNC` cleared set-id bits in a record that nothing awaited. A fence restored the data, but not the cleared mode.
- The shortcut for a `chmod` that changes nothing compared with a mode that could itself be provisional.
- A listing cursor outlives a fence, so it must not keep entries from an interrupted call.

## Making the simulation see it

Failed seeds with the rule `durable_observations` removed, after the checker's exceptions were deleted:

| Workload | Failures |
| --- | --- |
| Unchanged | 0 of 1,500; one within 3,000 |
| A second thread abandons a change and then reads the file | 1 of 1,000 |
| The same, but up to 400 ms after it took the locks, so that a partition can start in between | 4 of 1,000 |

Without abandonment the call is repeated after the fence, which hides the rollback unless a peer reads in between.
`provisional_change_test.cc` covers twelve pairs of change and observer deterministically.
