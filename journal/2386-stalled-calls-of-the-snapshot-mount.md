# Eight stalled calls stalled the whole snapshot mount

**Found by** independent, model-run tests of snapshots; see [entry 1986](1986-stalled-and-dead-snapshot-mounts.md).

**Cause.** Each call blocked one of the mount's 8 threads, even after its caller was killed. Behind that were two more limits: the node's 64 connections and handlers for a user, and the kernel's 12 background requests.

**Fix.** The mount calls the node from its event loop. The node counts such a connection toward no limit of other commands, and cancels its handler when it closes. The kernel may have 448 background requests.
At most 8 calls are younger than 100 ms, so a healthy node gets the same load as before.

One connection that carries many calls would need a second framing in the admin socket, and its own cancellation. It was not built.

**Cost.** A descriptor in each process, and two polls a second, for each stalled call. A burst of stalling calls delays others by 100 ms for every 8.

**What remains.** 512 stalled requests still stall the mount. They bound the node's memory when the group returns.

**Test.** `AdminServerTest.StalledCallsBlockNoOtherCall*`.
