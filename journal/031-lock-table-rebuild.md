# Clients report to a new master unasked

**Problem.** A new master needs every client's locks, and every block that was staged at the old one.

**Options.** The master asks each incarnation, or each client reports when its map shows a new primary
epoch. Both sides can compute from the map who has to report, so asking adds a message per pair and a
retry rule, and no information.

**Choice.** Clients report unasked, on the ordinary stream, after writing the group's logged blocks
home. The stream also orders the report with racing releases: a release that finishes after the map
change stages its block at the new master, and the report includes exactly the rights whose release
has not been sent.

**Evidence.** In `lock_fault_test.cc`, removing any of five rules (versions on messages, the primary
epoch check, waiting for reports, writing home before a report, keeping a fenced holder's locks) makes
both a directed test and the random run fail.

**What failed.** The master first reported a holder only after probes that *timed out*. Probes of a
paused process failed with a connect error instead, so it was never reported; every failure now counts.
The quiet period first fell back to 1 s after reaching 60 s, because the window for "revoked again" was
no longer than the time that a reader takes to ask for S.
