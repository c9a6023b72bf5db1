# A former holder published a partial file through a new descriptor

**Found by** independent, model-run testing; [entry 2364](2364-refused-write-of-a-former-holder.md) left it open. In `flock lock sh -c 'render >> tmp'`, the `open` followed the fence. The write failed, and `mv tmp frame` succeeded.

**Cause.** A refused write was a loss only if its handle had the version of a fence, and a later handle has none.

**Fix.** Such a handle uses the node's latest fence. The condition is otherwise the same: a file that a peer has changed since, as the lock's next holder does, gets no mark.

**Test.** `test_refused_write_is_a_loss_after_write_of_wrapper[>> partial]`.

**Cost.** A shared file that a former holder opens and fails to write now needs a release before it can be renamed, unless a peer wrote to it first. Entry 2364 had rejected that; a published partial frame is worse.
