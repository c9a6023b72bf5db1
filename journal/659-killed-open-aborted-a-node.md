# A killed `open` aborted a node that had just rejoined

**Found by** an independent test of the core under load.

**Symptom.** A job was killed while its `open(O_RDWR)` waited for a rejoin. If the file's revalidation took over 1 s, the node failed an assertion.

**Cause.** `Open` removed its writable handle at once after a failure. A refused caller fails outside an attempt, where the session can be absent and the file still fenced.

**Fix.** The removal runs in a session, after the file's revalidation.

**Cost.** None.

**Test.** `tests/reproductions/writes/load_killed_open_aborts_rejoining_node.py`.
