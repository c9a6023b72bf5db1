# Names with one hash

**Found by.** An independent test of access control.

**Symptom.** Listings showed 123 of 600 files, and the 4,145th such name aborted each node that tried to create it.

**Cause.** The hash is the `readdir` offset, so a user can derive the seed and choose names. A listing resumed after every name with the last offset,
and nothing bounded a bucket.

**Fix.** `NameLocks`, which create, `link` and `rename` share, refuses with `ENOSPC` a name whose hash another entry has, or whose bucket has 1,024
entries. Colliding names that an earlier release stored are not renamed; repeated listing and removal deletes them.

**Cost.** A random name is refused with a probability of 2^-62 per entry of its directory.

**Tests.** `tests/reproductions/names/access_colliding_names_abort_node.py`, `tests/reproductions/names/access_colliding_names_missing_from_listing.py`.
