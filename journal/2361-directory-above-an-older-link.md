# A directory's `rename` published a partial file through an older hard link

**Found by** an independent, model-run test ([entry 2054](2054-move-whose-rename-a-crash-aborted.md)).

**Cause.** `LossIndex` followed `Inode::parent`, which names only the newest link, and is 0 once that is gone.

| Option | Verdict |
| --- | --- |
| Store the writer's directory in the mark | Not built. It misses a third link. |
| Store the directory of each link in the inode | Not built. It needs a cap, enlarges each inode of a `cp -al` tree, and misses the links of earlier releases. |
| Refuse every directory's `rename` while such a file exists | Not built. One file would stop a farm that publishes directories. |
| Search the renamed tree while such a file exists | Chosen. It needs no stored data. |

**Tests.** `LostWriteTest.DirectoriesAboveAnOlderLinkAreRefused`, `DirectoriesAreRefusedAfterTheRemovalOfTheNewestLink`, and `test_directory_of_older_link_of_partial_file_is_not_published`.

**Cost.** None without such a file. With one, each directory's `rename` on every node reads that inode and lists the moved tree, until the file is removed or released.
A tree of 100,000 entries or more is refused with `EIO`, and the log says why. As before, a directory that cannot be read within 10 s is missed.
