# `wutong interrupted` listed a file that a peer had rewritten at once

**Found by** an independent test of 664.

**Cause.** The list compared the version of the truncation with that of the record. A peer gets the file before the record is stored, and the record's version comes from another node's clock.

**Fix.** The record has a bound on the versions of its writers: the first version after the fence, or, for a killed process, the file's data version.

**Cost.** An added field of the record. One from an older node is treated as before.

**Tests.** `OmitsAFileThatAPeerRewritesAtOnce` and `tests/reproductions/writes/appends_rewritten_frame_stays_interrupted.py`.
