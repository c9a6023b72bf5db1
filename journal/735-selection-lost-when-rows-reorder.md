# The page lost selected text when directories changed order

**Found by.** Independent test of the commands and the web page.

**Symptom.** A path could not be copied from a busy table.

**Cause.** Rows were updated by index.

**Fix.** The row with the selection stays in the document, and rows are added or removed above it. Moving it would drop the selection too.

**Test.** `test_selected_path_survives_reordering_of_rows`.
