# A failed descriptor marked the complete file of a rerun

**Found by** independent, model-run testing. A crash failed a descriptor, a peer rewrote the file, and the node restarted. The old descriptor's next write then gave the complete file lost writes.

**Cause.** Such a write counted as following the node's latest fence, which by then was the restart.

**Fix.** The handle keeps the version of the fence that failed it, also in the saved state and in `CrashMemory`. So does a pending loss across a restart.

**Test.** `test_write_of_failed_descriptor_after_restart_spares_rerun`, after a restart and after a further crash.

**Cost.** One pass over the handles when a node joins.
