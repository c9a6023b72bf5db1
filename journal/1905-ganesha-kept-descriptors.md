# A program that was saved through NFS could not run

**Found by** independent, model-run testing. `execve` gave `ETXTBSY` on every node, still after 205 s, and a peer's deletion of such a file freed nothing.

**Cause.** Ganesha 4.3 closes cached descriptors only above half of its descriptor limit (`lru_run` in `mdcache_lru.c`), and a writable descriptor on any node forbids `execve`. Under systemd's limit, it would also pass the node's 32,768 writable descriptors.

**Fix.** The shipped `ganesha.conf` has a low-water mark of 0 and an interval of 1 s. A pass closes at most `Reaper_Work_Per_Lane` descriptors in each of 17 lanes, 850 by default, so a faster writer would still accumulate them. With 2,000, one pass can close more than a node allows.

**Cost.** A file that is in steady use is opened again once a second, and each close of a writable descriptor commits it. That was not timed. A saved program can still give `ETXTBSY` for about a second.

**Not tested.** More than 32,768 saves: the test machine's descriptor limit is 20,000.

**Test.** `test_peer_runs_program_that_nfs_client_has_saved`.
