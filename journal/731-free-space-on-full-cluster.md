# A full cluster showed free space

**Found by.** Independent test of the commands and the web page.

**Symptom.** `wutong df` and the page showed 5% free, or up to 20% on small disks, while `statfs` showed none.

**Cause.** Both subtracted the used bytes from the whole capacity, although files stop at `FillLimits::full`.

**Fix.** The status has `available_bytes`, computed with that limit. `wutong df` gives its percentage as `df` does: used, of used and available.

**Test.** `test_available_bytes_agree_with_statfs`.
