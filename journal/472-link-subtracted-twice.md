# A linked file had `st_nlink` 0

**Found by.** An independent test at scale.

**Symptom.** On a busy node, `stat` showed 0 links, and `link` failed with `ENOENT`.

**Cause.** A `stat` could run after the record of an unlink was durable, and before the unlink had resumed. It gave the kernel the new count, and the
kernel decremented that at the reply to the unlink.

**Fix.** The removal of a link, by `unlink` or `rename`, stays provisional until its call returns.
A refresh of the kernel's copy that is already running keeps the old count until the kernel has applied the unlink.

**Cost.** None.

**Tests.** `tests/reproductions/names/scale_linked_file_has_zero_links.py`.

A rarer race needed [a second fix](672-cpu-time-is-no-proof.md).
