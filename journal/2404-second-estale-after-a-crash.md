# A `rename` gave `ESTALE` after a crash

**Found by** independent, model-run testing, in which several nodes renamed files onto one name. Release 0.3.0 has it too.

**Cause.** The kernel repeats a call only once after `ESTALE`. The crashed process had used that retry, and the next one used it again, because it knew none of the call's lookups.

**Fix.** `CrashMemory` lists the threads that may be in a retry, and the next process resumes that state at their first request. If it has seen the lookup of the source, the call completes. Otherwise it fails with `ECONNABORTED`, like other calls in progress. An outdated record fails no call, because a later call sends all its lookups to the new process.

**Rejected.** Assuming a used retry for every unknown thread would abort calls that can be repeated. Renaming an unknown source could make the kernel move the entry of another directory.

**Result.** The original load had shown `ESTALE` at the first crash. Two runs of four crashes now gave only `ECONNABORTED`, and a longer one reached its timeout without `ESTALE`.
One run, on four cores that three emulated machines also used, still had 2 within two crashes. They were not traced. My guess is another cause: `kMaxLastNameIdleTime` ends a retry whose thread gets no CPU for 200 ms between the two lookups of its target.

**Cost.** One record of 8 bytes for each thread that has got `ESTALE`.

**Tests.** `CrashedRetryTest` and `RetryRecordTest`.
