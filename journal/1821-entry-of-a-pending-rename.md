# A rename that waits for peers must block its target's directory

**Problem.** The independent check found an `open` that missed a peer's closed file. Node A renamed a directory whose name it had cached, committed, and waited for the
[refresh of a peer](1420-refresh-of-peers.md). Another peer replaced the moved directory. A path walk on A then passed the target's parent, slept on its kernel lock,
and used the entry that the rename had just moved there with its old timeout. Only the source's parent was blocked until the reply.
The early release of a demoted node has the same wait, for files.

| Option | Verdict |
| --- | --- |
| Expire the source's entry before the wait | Impossible: the notification needs the lock that the rename holds. |
| Record the change as published | By reading: the wait for entries skips a call that is unanswered, so it would end after 2 ms. |
| Block the target's parent whenever the source of a running rename becomes suspect | On paper: before the commit, that copy is never current, so each contended rename would make path walks repeat. |
| **Before either wait, add a suspect copy of the entry under its new name** | Chosen. |

The copy is an ordinary suspect entry. While the name still leads to the moved inode, a path walk proceeds after 2 ms. Otherwise it waits for the expiry, which follows the rename.
A rename that waits for no peer, such as a publish, adds nothing.
