# A returning node ignored footprints

**Found by** independent, model-run testing. A node crashed together with the other replica of its log, and was started again. 8 of 15 reads of its old files then stalled, although they had worked while it was down.

**Causes.** A master asked for footprints only if its own tracker had started, which takes 0.5 s after a join, and it asked once. Also, a run of inodes was declared as the next 2,048 numbers, which reached into the pool of the group's next user.

**Fix.** The master repeats its query, at intervals that double from 250 ms to 1 min. The allocator declares the exact rest of its pool, which also saves one declaration for each pool.

**Cost.** While a log is unavailable and has no footprint, each group that waits for it calls the controller once a minute.

**Test.** `FootprintTest.ReturningNodeUsesFootprint`. The original case, on real processes, now has no stall in 15 reads and 10 directories.
