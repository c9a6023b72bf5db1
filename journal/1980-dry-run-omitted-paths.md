# `accept-loss --dry-run` omitted the file of a lost map page, and the directory of lost buckets

**Found by** an independent, model-run test of the operator's tools. The real run then deleted the file, and moved the directory's files.

**Cause.** The finding of an incomplete map has the first number of the map, and was matched by its group only for lost ranges. The finding of a lost bucket had no path.

**Fix.** A single lost block is matched like a range. The scan gives a corrupt block or range the directories whose stripes it overlaps.

**Rejected.** Listing every finding that deletes a path: the dry run cannot write the logs home, so it has false findings.

**Cost.** A directory is also listed if the lost range overlaps only an empty part of its stripe.

**Tests.** `LostMetadataTest.DryRunListsFileOfMapPage`, `DryRunListsDirectoryOfBucketAndItsFileGetsTheNewParent`.
