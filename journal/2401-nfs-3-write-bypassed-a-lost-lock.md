# An NFS 3 client that had lost its lock overwrote a peer's record

**Found by** independent, model-run testing. After a pause or crash of the gateway's node, a peer took the lock and appended. The client's `write`, `fsync` and `close` then succeeded.

**Cause.** [Entry 1904](1904-a-gateway-is-not-one-job.md) forgot a gateway's lost lock, and relied on the failure of its descriptor. An NFS 3 WRITE names no lock, so Ganesha uses another descriptor, which it reopens each second.

**Fix.** The node keeps that lost lock until its descriptor is closed, which Ganesha does at the client's unlock. Until then the gateway's writes, `fallocate` and attribute changes of that file give `EIO`. Other files and other processes are not affected.

**Rejected.** `Enable_NLM = false` takes locks from every NFS 3 client. Refusing the `open` would fail another client's request for the lock, which should wait.

**Cost.** Two reads of `/proc` for a change of such a file. Other clients of the gateway cannot change it meanwhile, because a request does not show its client.

**Not covered.** An NFS 3 client still reads the file without an error, and nothing reports a lost shared lock to it.

**Tests.** `test_gateway_cannot_change_file_until_it_closes_its_lost_lock`, and `test_client_that_has_lost_its_lock_keeps_record_of_peer` with Linux's clients.
