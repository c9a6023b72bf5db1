# Mapped stores from before a fence replaced a rerun's bytes

**Problem.** A rerun on a peer can write the bytes that a page already had, typically zeros. No checksum shows that, so the fenced node's write-back
replaced them. [945](945-killed-mapper-changed-rerun.md) refused such a page only if `/proc` showed that its mapper had ended. That missed live
processes, and workers that had closed their descriptor.

| Option | Result |
| --- | --- |
| Find more of the ended mappers | Rejected: a live process of the first run does the same damage. |
| Store a version per changed range | Not built. It is exact, but changes the disk format for a case that needs a fence. |
| **Refuse each page from before a fence if a peer has changed the file** | Chosen. Unflushed `write` calls already have this rule. |

**Cost.** If nodes store to different pages of one file and one is fenced, its dirty pages are dropped, and `msync` and `close` give `EIO`.
A peer's read or `chmod` drops nothing. The write-back no longer scans `/proc` under the file's lock.

**Tests.** In `tests/test_mappings.py`: `test_live_mapper_keeps_its_stores_across_fence_unless_peer_has_written` and
`test_write_back_after_fence_undoes_no_truncation`.
