# Writes to many files were not durable within 5 s

**Found by.** An independent test of open leads.

**Symptom.** With 15,000 open files and a disk that takes 8 ms, a crash after 6 s lost three quarters of the writes.

**Cause.** Only 16 commits ran at a time, and each waited for its own upload.

**Fix.** 512 run at a time. The memory for uploads already bounds their bytes.

**Cost.** None measured.

**Tests.** `tests/reproductions/writes/leads_many_dirty_files_exceed_5s.py`.
