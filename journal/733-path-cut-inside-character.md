# A long path was cut inside a character

**Found by.** Independent test of the commands and the web page.

**Symptom.** A path of over 512 bytes could start with escaped bytes that its name did not seem to have.

**Cause.** The report kept the last 512 bytes.

**Fix.** It keeps whole names.

**Test.** `test_long_path_is_cut_between_characters`.
