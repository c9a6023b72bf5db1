# `init` and `join` checked after they had changed something

**Found by.** A review of the order of each command's steps.

**Symptom.** `init` wrote its keys before it refused a mount point above the data directory, and then refused a corrected command. `join` registered
its key, which revokes the previous one of that name, before it found that it could not write its files. `token` exited with 0 on a full disk.

**Cause.** Those checks were part of writing the configuration file. Nothing checked the last flush of standard output.

**Fix.** `CheckMachineConfig` makes the checks first. `init` writes the configuration file last, so that an interrupted run cannot leave a node that starts but never
forms its cluster. Every command fails if it cannot flush its output.

**Test.** `tests/test_command_results.py`.

**Cost.** None.
