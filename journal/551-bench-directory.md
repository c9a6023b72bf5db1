# `wutong bench` deleted an existing directory

**Found by.** An independent test of access control and the commands.

**Symptom.** A run with `--seed 1` deleted `bench-1` with a user's files.

**Cause.** The run accepted `EEXIST` for its directory, and removed the tree at its end.

**Fix.** In every workload, host 0 creates the directory exclusively, and the other hosts wait for it.

**Cost.** A run cannot reuse the seed of one that kept its files.

**Test.** `tests/reproductions/commands/access_bench_deletes_existing_directory.py`.
