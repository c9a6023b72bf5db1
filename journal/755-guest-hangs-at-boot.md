# The test guest hung at boot

**Found by.** A run of the reproduction scripts.

**Symptom.** Once, a guest that was to run `true` reported a soft lockup from its second second on.

**Cause.** One virtual CPU looped in an exception. That fits a stale translation of code that another CPU was patching, but this was not confirmed.

**Fix.** The guest boots with one CPU, and starts the others after its modules are loaded.
`package_automount_evicts_node.sh` had the same lockup while systemd started, before any node ran, so it uses one CPU for that step too.

**Cost.** None.

**Test.** None: it showed once in hundreds of boots.
