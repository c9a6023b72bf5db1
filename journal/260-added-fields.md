# 260: Added fields

**Problem.** A structure was its fields in order, with no size. One new field in a message meant stopping every node, and one in a
stored record meant a new tag and a second reader. Index rows and journal records have no tag at all.

| Option | Cost | Why not |
| --- | --- | --- |
| Protocol Buffers | A tag per field, generated types, and a copy of each large buffer | Every stored structure would need a migration. |
| A size before every structure | One byte each, and a patch of the size after encoding | Old and new bytes look alike, so each of some 20 stored types needs a marker and each reader two modes. |
| One trailer with all added fields of a value | Nothing while unused | The trailer is found only after a first pass, and values that are concatenated, as in a journal batch, have no end. |
| An extension that starts with `80 00` | Nothing while unused; otherwise 4 bytes | Chosen |

**Choice.** Every encoded value starts with a LEB128 integer in its shortest form, so the two-byte form of 0 was free. All bytes of 0.1
are thus valid as they are, with no mode. An old reader needs no check per structure: it meets the marker where it reads an integer,
and only on the path for integers above 127.

**Two ambiguities.** A structure and its first field start at the same byte, so a reader could not tell whose extension it had met.
The extension therefore carries a nesting level, which the compiler derives from the base fields. A structure without fields shared its
position with whatever followed it, so it now takes one byte. 0.1 stored no such structure.

**Unknown fields are not preserved.** A node that rewrites an inode drops the fields that it does not know. Keeping them would add a
member to every structure, and would still be wrong for a field that must change with another. The feature level covers that case.

**The feature level rises by itself.** A command to finish an upgrade would allow a rollback after the last node, but is one more step to forget.
An operator who wants that period leaves one node on the old release.

**Testing two releases.** Compiling a second tree with a few new fields would double the build and test only those fields. Instead, one more
source file makes the encoder add an unknown field to every structure, and raises the highest wire version and feature level. This does not
catch a future change that reorders released fields in a message; the cluster images catch it for stored structures.
