# Damage that `compare` found stayed, and damaged patches were not found

The outside check of operations saw `compare` name a damaged page, after which the node neither mended nor reported it for a week. The node
now notes such a page, and its background check follows that up within two seconds. `test_a_bad_page_that_compare_meets_is_fetched` shows it.

The outside check of the tools damaged a patch file of a running node. `compare` passed, and the node was `unusable` at its next start:
nothing read those files between two starts. A pass over the pages now reads each once. If one is damaged, the node logs `patches.mending`
and writes all pages from memory. `test_a_damaged_patch_file_that_compare_meets_is_replaced` shows it.

**Rejected.** Naming the patch file as a difference: the background check would close the cache, which holds the only sound copy.

**Cost.** A comparison also reads the patch files.
