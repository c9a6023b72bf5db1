# A fence failed the mapping of a job that held no lock

**Found by** an independent test with ordinary programs.

**Symptom.** A job's loader thread had opened a file and exited. After a fence that ended another process's lock, the job's `msync` gave `EIO`, and its next page fault `SIGBUS`.

**Cause.** A file whose opener and last writer had exited counted as a former holder's.

**Fix.** For such a file, the node looks in `/proc` for the processes with a writable descriptor or shared mapping, and judges those.

**Cost.** That scan delays the rejoin, by at most 2 s. If it finds nobody or takes longer, the file fails as before.

**Test.** `tests/reproductions/mappings/programs_fence_fails_mapping_of_unrelated_job.py`.
