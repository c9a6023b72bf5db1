# Nested JSON crashed the node

**Found by.** An independent test of access control and the commands.

**Symptom.** A request from root with 250,000 nested arrays ended the process.

**Cause.** The parser copies a nested value recursively.

**Fix.** The parser discards everything from the first nested value on, and the request is refused.

**Cost.** None.

**Test.** `tests/reproductions/commands/access_nested_json_crashes_node.py`.
