# A shard that was full of data refused what would make room

Found by the outside check of these fixes. `DELETE` and `TRUNCATE` got `53100` as early as `INSERT`. On a disk under 2 GiB, `DROP TABLE` did too.

**Cause.** Only the erasing of a catalog row counted as a deletion. And the page files grew by an eighth at once, which jumped the whole margin.

**Fix.** Erasing any row counts, now that its clean-up asks for room. So do the changes of the catalog in a transaction that has dropped a tree.
One step of growth takes at most a sixteenth of a small disk's reserve.

**Cost.** On disks under 8 GiB the page files grow in more steps.

**Test.** `test_deletions_are_admitted_a_little_longer`. The size of a step has no test of its own; the finder's script shows it.
