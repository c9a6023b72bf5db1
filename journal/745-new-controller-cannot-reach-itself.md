# A new controller took the term and never joined

**Found by.** Independent test of the operator's tools.

**Symptom.** The other controllers paused for 1.9 s during its first start. Its mount hung, and `status` there showed `NO_CONTROLLER`.

**Cause.** Its configuration was written before it was registered, so it never asked its own address.

**Fix.** A node that joins or searches also asks every controller of its keyring.
Adding only its own address broke `operator_new_cluster_never_forms_after_reboot.py`: the first machine then searched alone, and one search takes no term from its holder.

**Cost.** None.

**Test.** `runbook_new_controller_takes_term_and_never_joins.py`.
