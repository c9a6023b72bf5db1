# Ctrl-C in a debugger failed a stalled call

**Found by** an independent test of clients.

**Symptom.** A program under gdb got `EINTR` from a `rename` that was waiting for a peer.

**Cause.** The node aborts the call of a thread with a pending fatal signal. A tracer sees each signal first, and can discard it.

**Fix.** For a traced thread, only `SIGKILL` counts.

**Cost.** Only `SIGKILL` releases a stalled caller that is being traced.

**Test.** `tests/reproductions/writes/clients_debugger_interrupt_fails_call.py`.
