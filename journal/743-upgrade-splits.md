# The upgrade from 0.1 could stop halfway

**Found by.** Independent test of the operator's tools.

**Symptom.** Two storage nodes migrated while the controllers restarted. The controllers then waited for them indefinitely, and neither release started.

**Cause.** The barrier recognized an upgraded peer only if it was a controller.

**Fix.** Every running node answers the barrier's request with the state `kUpgraded`.

**Cost.** None.

**Test.** `runbook_upgrade_splits_and_starts_neither_release.py`.
