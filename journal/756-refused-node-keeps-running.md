# A refused node kept running

**Found by.** A whole test run.

**Symptom.** A node whose key the controllers refused did not exit, in one run of `test_node_with_another_key_cannot_join`.

**Cause.** By reading: its data disk had one epoch more than its system disk, so it also asked the stopped controller of that map, which gave no refusal.

**Fix.** The controllers on a data disk count only if that map has another keyring than the saved one.

**Cost.** None.

**Test.** That test. The race was not reproduced.
