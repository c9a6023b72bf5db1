# Former holders overwrote a peer's data through mappings

**Found by** an independent test of the page cache.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A process whose `flock` lasted only through a mapping was no former holder. | The node read only its descriptors. | A holder stays one while it maps the file and the lock's handle is open. |
| A former holder stored through a mapping that its live parent had made. | The file counted as the opener's, and a write-back names no process. | At the rejoin, a mappable file counts as a holder's if one has it mapped or open for writing. |

**Cost.** That file then fails for the parent too. The scan of `/proc` delays the rejoin by at most 2 s; if it takes longer, only the opener and the last writer count.

**Tests.** In `tests/reproductions`: `pages_holder_with_only_mapping_overwrites_peer.py` and `pages_holder_stores_through_inherited_mapping.py`.
