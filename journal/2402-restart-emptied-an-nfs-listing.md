# A restart of the gateway's node made an NFS listing empty

**Found by** independent, model-run testing: in 7 of 28 restarts and 3 of 4 crashes, while a peer published by `rename`.

**Cause.** The names of the listing thread's latest READDIR ([entry 1906](1906-vanished-name-ends-an-nfs-listing.md)) ended with the process. Ganesha's lookups waited during the restart, so a temporary name had nearly always gone, and `ENOENT` ended the listing.

**Fix.** The next process takes each restored directory handle that a gateway's thread has opened for a listing of unknown names. That thread gets the placeholder for any absent name there, until its next READDIR or the handle's release. Ganesha opens, lists and closes a directory in one thread, and its other lookups use `O_PATH`, which opens no handle.

**Rejected.** Saving the names would need a mirror of each READDIR for a crash, and would fail when an earlier release hands over.

**Cost.** Two reads of `/proc` for each restored directory handle.

**Test.** `test_listing_of_gateway_outlasts_process_of_node`.
