# An NFS client that had lost its lock published a partial file

**Found by** independent, model-run testing, as a remainder of [entry 2364](2364-refused-write-of-a-former-holder.md).

**Cause.** Only a failed `write` stored a loss. Linux's NFS client reads a page before it changes a part of it, so its `write` fails in that READ and sends no WRITE. A refused truncation stored no loss either.

**Fix.** While a gateway has a lost exclusive lock on a file, each of its reads, writes, truncations and `fallocate` calls of that file that fails with `EIO` is repeated as an empty write through the lock's handle.
That write fails too, and the existing rule decides whether it is a loss. A refused `chmod` is none.

**Wrong first build.** It classified the request after its handler had consumed the arguments, and so missed truncations. The test showed that.

**Cost.** A file that no peer has changed needs a release if the former holder only tried to read it, because no request shows the purpose of a read.

**Tests.** `test_gateway_publishes_no_file_whose_change_a_lost_lock_has_failed`, and `test_client_that_has_lost_its_lock_publishes_no_partial_file` with Linux's clients.
