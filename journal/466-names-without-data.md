# A file took a name without its data

**Found by.** An independent test of the data path, and a check of client histories.

**Symptom.** After `RENAME_EXCHANGE` and a crash, the final name had an empty file. After the loss of a machine, `rename` returned with the data on
one replica.

**Cause.** `rename` only committed its source, without the check of replicas that a flush makes. `link` committed nothing.

**Fix.** `NamingFlush` flushes each file that gets a name. It drops the locks of the directories meanwhile, because the flush can rewrite gigabytes.

**Cost.** A second log flush when an open, written file is renamed or linked.

**Tests.** `tests/reproductions/writes/data_exchange_publishes_empty_file.py`, `tests/reproductions/writes/data_rename_returns_with_one_replica.py`,
`tests/reproductions/writes/history_rename_leaves_one_replica.py`, `DurabilityPointTest.LinkAndExchangeStoreTheDataOfOpenFiles`, `LostReplicaTest`.
