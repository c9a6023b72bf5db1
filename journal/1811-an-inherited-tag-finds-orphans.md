# An inherited tag finds the orphans of a former holder

**Question.** Since [1542](1542-fork-events-for-orphans.md), the orphan without the locked descriptor was taken to have no acceptable fix. Does that hold?

**It is not established.** Those measurements rule out fork events, but the kernel can keep the ancestry itself, in any attribute that a child inherits and that the node can set.

| Attribute | Verdict |
| --- | --- |
| Session or process group | On paper: unrelated processes share them, and a daemon leaves both. |
| A named cgroup v1 hierarchy | On paper: it needs v1, and container runtimes would see it. |
| The soft `RLIMIT_LOCKS`, which Linux does not enforce | Built, in the commit "Prototype a tag for orphans, and cheaper first publishes and epochs". |

At each exclusive grant, the prototype stores the holder's process id in that limit with `prlimit`, and `ListAncestors` adds the id that it finds there.
`test_orphan_without_descriptor_changes_nothing` then passes, and so do the 21 passing tests of its file, in one run. A call takes 0.8 µs, a fork costs nothing more, and the tag survives `setsid`, `execve` and the node's absence.

**Why it is not in the product yet.**

- The ancestors also select the uncommitted writes that a fence drops. A tag outlives its process, so after a reuse of the id, an unrelated process would lose writes. The tag needs a time, to compare with the holder's start time.
- The node would change its callers' limits, visibly in `ulimit -x`. It must keep a limit that a user has set, which the prototype overwrites.
- It still misses an orphan that was forked before the grant, one whose limit was reset, one that has taken a lock itself, and one whose tagged ancestor has exited.

So the bug stays open, with a known fix for its common case.
