# The page reversed right-to-left names

**Found by.** Independent test of the commands and the web page.

**Symptom.** Hebrew and Arabic names were drawn from left to right.

**Cause.** The cell overrode the direction of all characters, to keep the order of the names.

**Fix.** Each name is a `bdi` element, which isolates it from the override.

**Test.** `test_right_to_left_names_keep_their_direction_and_order` reads the drawn position of each character.
