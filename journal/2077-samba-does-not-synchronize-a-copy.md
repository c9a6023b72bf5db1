# `cp` within a Samba share confirms a file that a crash has cut short (open)

**Found by** independent, model-run testing, also on 0.3.0. After `copy_file_range` and a crash of the gateway's node, `close` succeeded and a peer read an empty file. A real `cp` exited with 0 for half a file in 1 of 12 crashes. The file is marked and listed.

**Cause (inferred from a control with `write`).** `sync always` does not cover a server-side copy, and Linux's client discards the error of CLOSE.

**Not attempted.** The node could make each write of `smbd` synchronous. It would have to read the caller's name at every writable `open`, which is on the path of a publish.

**Test.** `test_successful_close_confirms_copy_within_share` is an expected failure.
