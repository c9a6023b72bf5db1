# `wutong interrupted` listed complete files and private paths

**Found by.** Independent tests with studio tools and of access control.

**Symptom.** It listed a cleanly unmounted loop image, and a script's output after any later command had exited with 1. It showed users paths below
directories that they cannot search.

**Cause.** A loop device writes after the last `close`, and that counted as an interruption. The kernel reuses the lock owner of an exited process, so
the next one counted as the writer. Paths were resolved without a permission check.

**Fix.** Only a failed exit counts as an interruption, and it must be of the writer's process. A user sees `<inode N>` for a file below such a
directory. [Mappings](658-killed-writer-with-a-mapping.md) and [rewrites](664-rewritten-file-stayed-listed.md) have their own entries.

**Cost.** None.

**Tests.** `tests/reproductions/writes/studio_clean_image_listed_as_interrupted.py`, `tests/reproductions/writes/studio_complete_output_listed_as_interrupted.py`,
`tests/reproductions/commands/access_queries_reveal_private_names.py`.
