# The end of a crashed mount left some new files unmarked

**Found by** independent, model-run testing, and listed in [entry 2504](2504-a-stop-left-no-mark.md).

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| 44 of 300 open frames were published. | A report had 256 files. | It has 2,048 while the other records of the map have under 4,096. The watchdog queues what its socket does not take, which is about 270 messages. | `test_crash_marks_hundreds_of_new_files` |
| A peer's `chmod` hid the file for good. | Any request for X removes it from the watchdog's table, because the peer may rewrite it. | The node's next write enters it again. | `test_crash_marks_new_file_whose_mode_a_peer_has_changed` |

**Cost.** One lookup in a set for each write, and one in a table if the file is new. The map can have 16,384 reported inodes instead of 8,192, so that large reports leave room for later small ones.
A crash with 2,040 open new files was reported and listed on three nodes, in a test that took 3 s.

**Still open.** Both fixes narrow their bug. A report without a limit needs pages that the lock masters acknowledge. A `chmod` that no write follows needs the writer's version of each file in the report, which changes the map's format.
Neither was built. The second has an expected failure.
