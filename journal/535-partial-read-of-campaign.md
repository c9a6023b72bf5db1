# The campaign reported its own early stop as a partial file

**Found by** an independent test at scale.

**Symptom.** `test_busy_processors_cause_no_eviction` failed once, because a `follow` of a complete file gave "partial".

**Cause.** `poll_contents` stopped at its deadline of 0.3 s wherever it was, so a thread without CPU returned a prefix that it had chosen itself. This was derived from the code; the failed history was not kept.

**Fix.** It stops early only at an end of the file that the file system reports. A short file still fails the check.

**Cost.** None.

**Tests.** `tests/test_campaign_polling.py`.
