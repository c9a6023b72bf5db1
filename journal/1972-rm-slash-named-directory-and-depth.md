# `wutong rm` deleted a link for `link/`, removed a named directory, and failed in deep trees

**Found by** independent, model-run tests of the commands.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `rm -r --older-than 7d cache/` deleted the link `cache`. | The slash was trimmed before the lookup. | A final slash needs a directory. | `test_final_slash_needs_a_directory` |
| `--older-than` removed a named directory if its parent was named too. | Only the job of the argument kept it. | Every traversal checks the set of named directories. They wait for the end of the list, because `find` prints a parent first and the list is read in batches. | `test_older_than_keeps_named_directory_inside_another` |
| A tree of 1,100 levels gave `EMFILE`. | Each level holds descriptors. | The command raises its soft limit to the hard one. | `test_tree_may_be_deeper_than_soft_descriptor_limit` |

**Cost.** With `--older-than`, the memory grows with the number of directories in the list.
