# What two replicas cannot detect, and what no placement can repair

These were found by the independent test of the known limits, and stay open. Their scripts in `tests/reproductions` are expected to fail.

**Two old disks** (`known_k15_two_old_disks_lose_file.py`). Both disks are restored to a state from under 2 s before a crash, and the writer has crashed too.
Every disk and etcd then hold exactly what they would after a crash before the write, so no program can tell the two apart. Only a third durable copy of each flush could, which is `replica_count = 3`.

**The last journal batch damaged on both disks** (`known_k15_damaged_last_batches_lose_file.py`). A batch shares one flush with its data pages, whose earlier contents are arbitrary.
So a page that was damaged after the flush and one that a power loss kept from being written can have the same bytes. These designs were examined, and none was built:

| Design | Objection |
| --- | --- |
| A checksum and sequence number in each sector | It covers no data page, and the earlier release could not replay the journal. |
| Count every invalid last batch as lost | An ordinary power loss under load would make groups need `accept-loss`. |
| A commit marker without a flush | A power loss drops it together with the evidence. |
| A commit marker with its own flush, before the acknowledgement | It is sound, but doubles the flushes of every `close`, for a fault that must hit the same write on two disks within 2 s of a crash of both. |

**Groups of format 1 that fit on no disk** (`known_k21_format_1_group_keeps_one_copy.py`). Five groups of 35% of a disk need ten replicas, and four disks hold two each.
A block's number contains its group, so only rewriting the files helps. `status` rightly shows `SPACE_MISSING`.
