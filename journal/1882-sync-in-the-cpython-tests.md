# A `sync` in CPython's tests failed a neighbouring test

**Symptom.** In one whole CI run, `test_file_that_is_open_through_rolling_restart_is_not_rewritten` found its file rewritten once. Alone, it passed 16 of 16 runs.

**Cause.** `test_cpython_file_tests` ran at that second, and `test_posix` calls `sync` among its functions without arguments. A `sync` flushes the open files of every mount,
and a flush while a replica is stopped rewrites that replica's blocks, as it must (467). With a `syncfs` during each stop, the test failed 6 of 6 runs, with multiples of the same size.

**Fix.** The CPython tests run alone, as `stress-ng` does since 1760. No assertion changed.

**Wrong guess.** 1760 took `stress-ng` for the only such caller, from a search of our own tests. The kernel's tracepoint finds them all:

    perf record -a -e syscalls:sys_enter_sync -- scripts/test.sh
