# The page kept a removed node's detail line

**Found by.** Independent test of the commands and the web page.

**Symptom.** After `node remove`, the line still described the node.

**Cause.** It was updated only while the selected node existed.

**Fix.** It returns to its placeholder.

**Test.** `test_removed_node_has_no_detail_line`.
