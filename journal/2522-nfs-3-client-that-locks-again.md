# An NFS 3 client got `EIO` under a new lock

**Found by** independent, model-run testing. After a fence or a crash, a client closed its file and locked it again. Its next write failed, and could give the file lost writes.

**Wrong guess.** That Ganesha closes the lock's descriptor late. `strace` showed that it does so at the unlock.

**Cause.** Ganesha writes through a second descriptor, which all NFS 3 clients share and which stays open for about a second. A lost lock failed every writable descriptor of its file, so the next holder inherited a failed one.

**Fix.** If a gateway had the lock and the file has no uncommitted writes, a fence or a crash fails only the lock's descriptor. The [refusal of the gateway's changes](2401-nfs-3-write-bypassed-a-lost-lock.md) protects the file until that is closed.
With [stable writes](2521-nfs-writes-are-stable.md), only a write in progress is uncommitted. A gateway's lock also no longer makes a crash fail the `O_RDWR` descriptors of other files, since a gateway is no former holder.

**Cost.** One flag in a handle's crash record, and one read of `/proc` for each locker at a fence.

**Tests.** `test_gateway_writes_under_new_lock_through_its_earlier_descriptor`, and `test_client_writes_as_soon_as_it_has_locked_again` with Linux's clients.
