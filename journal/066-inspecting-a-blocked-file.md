# Inspecting a blocked file

**Problem.** `wutong info` is needed exactly when the kernel's path walk hangs, so an ioctl or an
extended attribute cannot carry it. The node resolves the path itself.

- A lookup under locks joins the queue that the user wants to see, and revokes the holder's lock.
- Stored blocks need no other node's cooperation, but lag the logs by the 200 ms write-back delay.
- A read through the lock master is current, but waits for a paused holder.

The node tries the third for 0.5 s, then uses the second and marks the answer.

**Wrong guess.** The master's read was expected to be current for every block. A node that holds X on
a striped directory changes its buckets without their locks, so the master knows of no holder, and
a test got ENOENT for a link made a moment earlier. A miss in a striped directory is now repeated
after the write-back delay.

**Permissions.** Bypassing the kernel also bypasses its checks. The node evaluates search
permission from the socket's peer credentials, for the directories above the mount point too. A
test compares 24 combinations of mode, ACL and groups with what `stat` allows.
