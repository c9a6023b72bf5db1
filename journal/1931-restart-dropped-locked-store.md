# A restart dropped a mapped store under a byte-range lock

**Found by** independent, model-run testing of 0.3.0.

**Symptom.** A program held an `fcntl` lock on its record across a restart, and then stored into it. A peer wrote another record of that page. The unlock gave `EIO`, and the store was lost.

**Cause.** Only a lock call registered the pages at the ends of its range in `OriginalPages`. The next process had none, so it kept no merge base.

**Fix.** The next process registers the ends of each restored exclusive range. Saving the offsets instead would not help after a restart from 0.3.0.
Adjacent locks are saved as one range, so an unlock or a downgrade by the owner of an exclusive lock now registers its ends too.
Doing that for every lock call was rejected: shared locks on many records would evict the pages of an exclusive one from the list of 1,024.

**Test.** `test_store_under_record_lock_is_merged_after_restart`.

**Cost.** An unlock that splits a range reads up to two pages, once.
