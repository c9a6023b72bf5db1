# Commands changed or dropped path arguments

**Found by.** A test of every command with unusual names.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `init`, `join` and `disk add` stored a path up to its first byte that is not UTF-8. | toml++ drops the rest. | A configuration must survive formatting and parsing, or it is refused. |
| `mount` and `disk add` created such a path with U+FFFD in it. | The request is JSON. | `mount` sends the path escaped. `disk add` refuses it first. |
| `rm a ++` kept `++` and exited with 0. | CLI11 ends a subcommand there. | The argument becomes `./++`. |
| An empty `MOUNT_POINT` or `DIRECTORY` selected the default node or the working directory. | It looked like an absent one. | It is a usage error. |
| The generator and `prerm` missed a mount point with characters beyond ASCII. | `findmnt` escapes them in the C locale. | They decode its raw output. |
| `disk add` replaced a configuration file that is a symbolic link. | It renamed onto the link. | It replaces the target. |

**Test.** `tests/test_command_results.py` and `tests/test_generator.py`.

**Cost.** None.
