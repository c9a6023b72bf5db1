# `wutong rm` followed a symbolic link that a user had swapped in

**Found by** an independent, model-run test of the commands.

**Symptom.** During root's `find | wutong rm --stdin -0`, a user replaced a directory by a link, and root deleted files in its target.

**Cause.** The parent of each given path was opened with a plain `open`, once for the check and again for the deletion.

**Fix.** `OpenTrustedDirectory` resolves one component at a time. It follows a link only in a directory of root or the caller that others cannot write, or a link of theirs in such a sticky directory.
The second resolution must also give the `st_dev` and `st_ino` of the first.

**Rejected.** The comparison alone leaves the time between `find` and the check. `RESOLVE_NO_SYMLINKS` refuses every path of a site whose `/farm` is a link. The link's owner alone is no proof, because a user can rename root's link in a writable directory.

**Wrong guess.** I let the kernel resolve a trusted link's target. An independent test swapped a link into that target, so its components are now checked too (`test_links_in_the_target_of_a_link_are_checked_too`).

**Cost.** One `openat` per component, twice for each distinct parent. A path through a link in a shared directory is refused, with the link's name.

**Tests.** `test_link_that_another_user_can_replace_is_not_followed`, `test_directory_that_is_replaced_after_the_check_is_refused`.
