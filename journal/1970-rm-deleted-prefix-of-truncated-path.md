# `wutong rm --stdin` deleted the start of a truncated path

**Found by** an independent, model-run test of input as people save it.

**Symptom.** A killed `find` left `/farm/renders/` as the end of its list. `wutong rm -r` deleted that directory, and exited with 0.

**Cause.** `std::getline` returns a last record without its separator. The same reader decided from the first line alone whether a carriage return or a byte order mark belonged
to a name, so a CRLF list deleted `a\r` in place of `a`, and a list whose first name `a\r` had gone deleted `a`.

**Fix.** With `-0`, an unterminated record is refused. An unterminated line is refused if it can be the start of another existing path: it leads to a directory, or a sibling's name starts with it.
A list has CRLF line ends only if all lines of its first 200,000 do, and a line whose untrimmed path exists is refused.

**Rejected.** Refusing only an unterminated directory lets `frame.exr.tmp` become `frame.exr`. Refusing every unterminated line fails each list from an editor that omits the last line break.

**Cost.** One listing for an unterminated line, and one `lstat` for each line of a CRLF list. A script that joins paths with null bytes must add the last one. A list with mixed line ends gives errors for its CRLF lines.

**What remains.** Without `-0`, a line that is cut exactly at another file's name is accepted if the longer name has gone too. A list in which every name ends with a carriage return and has gone is taken for a CRLF list.

**Tests.** `test_truncated_list_deletes_no_other_path` cuts at every byte; `test_ambiguous_line_deletes_neither_name`.
