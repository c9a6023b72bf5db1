# A mistyped key exposed the local directory

**Found by.** An independent test of the documented limits.

**Symptom.** After a reboot, files were closed in the local directory.

**Cause.** `reserve-mount-point` needed a wholly valid configuration.

**Fix.** If the file is invalid, it uses each line that is valid by itself.

**Cost.** None.

**Test.** `tests/reproductions/mounts/known_k8_invalid_config_exposes_local_directory.py`.
