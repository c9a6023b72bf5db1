# Removed controllers started the former etcd

**Found by.** Independent test of the operator's tools.

**Symptom.** Two controllers that had been removed after a takeover returned and voted with their old data. Neither side showed `MAP_DIVERGED`.

**Cause.** Their keys were revoked, so the new controller refused them, which counted as its absence.

**Fix.** A member does not start with unproven data while a controller of its saved map refuses its key, and logs that. A refusal is not authenticated, so `trust-disk` overrides it.
Former controllers that never stopped, or reach no controller, remain a second cluster.

**Cost.** A controller with an outdated keyring delays a cold start until it has fetched the current one.

**Test.** `runbook_removed_controllers_form_quorum.py`.
