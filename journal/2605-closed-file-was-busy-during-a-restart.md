# A closed lock or program was still busy on a peer during a restart

**Found by** independent, model-run testing: 16 false `EAGAIN` or `ETXTBSY` in 8 restarts.

**Causes.** A peer that meets a lock asks its holder whether the handle is closed. The drain defers that handle's `RELEASE`, and the node answered "still open" in two ways:

| When | Why | Fix |
| --- | --- | --- |
| Between the handover of the mount and the exit | The process had no mount to ask. | It gives no answer about a reserved file. The peer's call ends with that incarnation, and asks the next one. |
| During the drain | The marker that follows the kernel's queue has the node's process id, so it passed the drain like the node's own calls. | A marker dispatches the deferred releases first. |

**What failed.** The first fix alone left 2 of the 16. The drain's code for a marker had never run on a real kernel. It dispatched every deferred request, which would let each write to a mapped file admit the next, so it now dispatches only releases.

**Test.** `test_lock_and_program_that_are_closed_during_restart_are_free_on_peer`.

**Cost.** The peer's call waits for the restart, as the manual says of a conflicting one.
