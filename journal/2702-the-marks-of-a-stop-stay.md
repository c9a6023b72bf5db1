# A stop marks an open new file that lacks nothing

An empty lock file or a flushed log then blocks the renames of the directories above it, which release 0.3.0 did not. A narrower rule must still refuse each frame whose later write fails.

| Exempt, on paper | The frame that it would publish |
| --- | --- |
| Empty files | That of `ffmpeg` before its first write, which is the case of [entry 2504](2504-a-stop-left-no-mark.md) |
| Files without unflushed data | Any frame whose last write is 2 s old |
| `O_APPEND` descriptors | `render >> tmp` |
| Files that have a file lock | HDF5 locks its output. |
| `O_EXCL` creates | `mkstemp` |
| The directories above such files | A staging directory with a partial frame |

So the rule stays. The only exact design keeps the old connection until its last writer has closed ([entry 2366](2366-losses-that-stay-unreported.md)), and was not built.
`test_stop_leaves_directory_of_open_empty_lock_file_usable` shows the cost.
An independent, model-run test showed another: a later job's `RotatingFileHandler` cannot rename such a log, and dropped 45 of 50 records, with errors only on its standard error.
