# RocksDB did not open after a crash or a pause

**Found by** independent, model-run testing. Release 0.3.0 opens the database.

**Cause.** RocksDB holds a lock, so it is a former holder after any fence, and its message about the first error is refused. That, or a dropped message, gave its text file `LOG` lost writes. Each start first renames `LOG`, and fails if it cannot.

| Option | Verdict |
| --- | --- |
| Permit a `rename` to a name that extends the old one | On paper: `frame` to `frame.exr` is a publish, and a file whose accepted data was dropped must get no new name. |
| Count no refused write as a loss | On paper: it undoes [entry 2364](2364-refused-write-of-a-former-holder.md), and a crash still drops buffered messages. |
| **Buffer no write to a new `LOG`, and count no failed one** | Chosen. No accepted data can be dropped, so the rule for lost writes holds unchanged. |

No request tells this file from a frame, so the rule uses its name, as those for SQLite and Berkeley DB do. It requires `O_WRONLY`, which excludes mapped stores.

**Test.** `test_rocksdb_can_rotate_its_text_log_and_open_its_empty_log`.

**Cost.** One log record for each `write` to such a file. A program that ignores a failed write can rename a partial file that it has created as `LOG`.

**Not covered.** A loss of power within 2 s after the create and before the first write, and a fence during a write, still mark the file.
