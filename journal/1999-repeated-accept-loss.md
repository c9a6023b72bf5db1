# A repeated `accept-loss` omitted the files with old contents

**Found by** independent, model-run testing of a known case, in 3 of 3 runs.

**Cause.** The paths can be found only before the loss is declared, and the command only printed them. The manual's `tee loss.txt` then overwrote that record at the repetition.

**Fix.** Before its first change, the command stores those lines in the node's runtime directory. Each later run prints them, and one that completes deletes them. The manual uses `tee -a`.

**Not covered.** A repetition on another machine, or after a reboot. The cluster cannot store the list beforehand: any group may be among the lost ones, and the map is too small for a million paths.

**Cost.** One file, of the size of the listing.

**Test.** `test_repeated_accept_loss_lists_the_paths_of_the_interrupted_run`.
