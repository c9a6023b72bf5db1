# `wutong rm --stdin` deleted the file at whose name a list was cut

**Found by** an independent, model-run test; it remained after [entry 1970](1970-rm-deleted-prefix-of-truncated-path.md). The list ends in `frame.1` instead of `frame.1.tmp`, and the longer name has gone.

**Fix.** A last line without a line break is always refused, as a last path without its null byte already was. The other lines are deleted, and the error says what to add. The search for longer names is deleted.

**Rejected.** Refusing only if the list's size is a multiple of a buffer's would catch a killed `find`, but it is a guess. So is trusting a regular file: `find > list` can be killed too.

**Cost.** Entry 1970 kept such lists for editors that omit the last line break. They now give an error for their last path, which a second run can repair; a deleted frame cannot be. The manual of 0.3.0 never promised them.

**Test.** `test_truncated_line_of_removed_file_deletes_no_other_file`, formerly an expected failure. One list of `test_list_may_come_from_an_editor` gains its line break.
