# A disk with no free byte gives little room back

**Found by** reading the collector of kept log, and [the fix for the repository's count](a-full-disk-forgot-the-count.md). Both cases now show in `tests/known_issues/test_open_full_disks.py`. They are open.

Another program takes even the node's reserve. Commits then wait, as the guarantees say, and nothing is lost. But the node could end that wait by itself in two more cases.

| What keeps its room | Cause | Weighed, and not built |
|---|---|---|
| Dead large values in a file that has a live one | The live ones are first copied to a pack | Punching holes between them. Files are weighed by the size in their names, and are used again as segments, which must have their space. A mistake would destroy the only copy of a value on a single node |
| Archived log, on a node that never had room for `repository-tally`, or whose file system copies on write | No log may go before that count is stored | Letting it go, which is what lost log before. Keeping the count in the control file, which is a new version that 0.5.0 refuses |
