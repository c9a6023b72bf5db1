# Concurrent opens read outdated pages

**Found by** an independent test of the core. Long after a peer's `close`, the third of three overlapping opens read old bytes.

**Cause.** The first open left the drop of the pages to its caller, and the others took 0.5 ms of that thread's CPU time as its end.

**Fix.** The node drops outdated pages itself, and each open waits for that.

**Cost.** One synchronization per open of a file with outdated pages.

**Test.** `tests/reproductions/mappings/core_concurrent_opens_read_old_pages.py`.
