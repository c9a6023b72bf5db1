# After an earlier restart, a former holder's refused write was no loss

**Found by** independent, model-run testing. A job opened its output, and its node restarted. It then locked and emptied the file, and the node was paused. Its write failed, and `rename` published the empty file.

**Cause.** A handle kept the version of the first fence since its last successful write, even if that fence had failed nothing. The job's own truncation followed that version, and so passed for a rerun.

**Fix.** Only a handle that has failed keeps its version. Any other uses the latest fence, whatever calls it has made. That removes the flag for a successful write.

**Test.** `test_refused_write_is_a_loss_after_earlier_event_and_own_truncation`, after a restart and after a pause.

**Cost.** One pass over the handles at a fence. If a peer rewrites the file between a lock's loss and a further fence or restart, a former holder's later write through a healthy descriptor marks the complete file.
