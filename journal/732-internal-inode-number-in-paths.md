# Partial paths showed an internal inode number

**Found by.** Independent test of the commands and the web page.

**Symptom.** After a busy directory's parent was renamed, the page showed `<inode N>/child`, and `find -inum N` found nothing. Log messages had the same numbers.

**Cause.** `Session::DescribePath` writes the internal number, because the marks of interrupted files store its result and resolve it later.

**Fix.** Every path for users passes through `ConvertToDisplayPath`. The stored form is unchanged.

**Test.** `test_unknown_ancestor_is_shown_by_its_st_ino`.
