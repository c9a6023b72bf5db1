# Hard links let a file escape its quota, or stay in it

**Found by** independent, model-run testing, in every run of both cases.

**Symptoms.** After `cp -al show/v1 show/v2; mv show/v2 trash; rm -r trash/v2`, the files of `v1` counted toward nothing, so any user could escape a quota.
After `cp -al show/frames archive` and the deletion of everything in `show`, the empty show stayed exceeded.

**Cause.** An inode had one tag, and knew only its latest link. When a link left a quota, nothing told whether another remained in it.

| Option | Verdict |
| --- | --- |
| Never clear the tag while several links exist | Ends the escape, but leaves the empty show exceeded. |
| Clear it when a link below the quota is removed | The reverse |
| A count of links for each quota | A retagging may be repeated, and cannot tell whether it has already counted a link. |
| List the links below quotas in the tag, by a hash of directory and name | Chosen. Each update sets one entry, so it is idempotent. |

A retagging works from a listing, whose name may be gone by then. For a file with several links it therefore takes the name's lock and checks the entry, or a removed link would stay listed.

An empty list beside an active tag means that the links are unknown: there were more than 256, or an earlier release has dropped the field. Such a file follows the first option, so the list needs no feature level.

**Cost.** Nothing for a file with one link, or without quotas. Otherwise about 11 bytes for each link below a quota. A retagging locks the name of each file that has several links, or is of disk format 1.

**Tests.** `QuotaTest.FileCountsUntilItsLastLinkLeavesTheQuota`, `FileReturnsToTheQuotaOfItsRemainingLink`, `FileWithTooManyLinksToListStaysCounted`, and `QuotaLinkTest`, which changes links at random during retaggings.
