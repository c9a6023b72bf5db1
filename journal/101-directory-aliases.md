# Looking up a directory that a peer has moved

**Problem.** `d_splice_alias` moves the kernel's one entry of a directory to the parent under which a lookup finds it.
`__d_unalias` only *tries* the mount's rename lock and the old parent's lock, and fails with `ESTALE`: about 15 times per million
campaign operations. If the old entry is above the new parent, it fails with `ELOOP`, which nobody had noticed. The proxies of
entry 056 served only `rename`, and needed `/proc/TID/syscall`.

| Option | Verdict |
| --- | --- |
| Drop the old entry first | A working directory or an open file pins it (056). |
| Delay the reply until no local request holds either lock | Another call can take one before the caller runs. |
| Ask the kernel where its entry is, with an expiry notification | That needs the new parent's lock, which the retrying lookup holds. |
| A new node id at every move | Always works, but a process inside the directory loses `getcwd` for good, where a lookup used to repair it. |
| **Attempt the move; give the retry a new node id that serves every request** | **Chosen.** |

Entry 056 rejected recognizing the retry, because a revalidation looks the same. Two things changed. The attempt's reply has an
entry timeout but no attribute timeout, so success is followed by a request for that node, and failure by the same lookup. And
an alias is a complete directory, so a wrong guess no longer fails the call.

The trackers of names and attributes count each node as an inode. A revoke goes to all nodes of a directory. A local change first
invalidates its name under the other nodes, which give no timeouts meanwhile. The table of nodes was cleared at 50,000
directories; it now follows the kernel's `FORGET`s, at 24 bytes per directory that the kernel caches plus hash table slack.

A stress run moves three directories among three parents from both nodes, while six kinds of call use them (15 s per run):

| Version | `ESTALE` |
| --- | --- |
| Proxies | 2,326 in 21,718 calls |
| Aliases; an attempt without a retry counts as a success | 31 in 39,518 |
| Only the thread's next request confirms; no move while another lookup's reply is pending | 30 in 65,523 |
| A local rename of a directory with aliases confirms no node, since a trace showed that the kernel had moved another one | 0 in 241,740 |

If the retry's own path starts in the moved directory, its permission check looks like a success. A move is therefore confirmed
only when the attempt ends without a repeated lookup: at the thread's next request outside a path walk, or after 0.5 s.
