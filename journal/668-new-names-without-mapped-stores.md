# `rename` and `link` published a file without its mapped stores

**Found by** a review of the client's code.

**Symptom.** A program stored a frame through a mapping and renamed the open file. A peer read zeros under the final name.

**Cause.** Both calls flushed only what the node had received.

**Fix.** They first have the kernel write the file's dirty pages back.

**Cost.** The mapping faults its pages in again.

**Test.** `tests/test_naming_mapped_files.py`.
