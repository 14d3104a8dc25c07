# Three kinds of copy still passed for a restart of the original

**Found by** the checks of the fix in [copy-passed-for-a-stopped-original.md](copy-passed-for-a-stopped-original.md). Each let the copy's expiry delete the backups of an original that was down.

| Copy | Cause | Fix | Test |
|---|---|---|---|
| Whole disks, with the same machine id | Only the disk was asked | A node also notes its real network cards, and has moved once none is left. Containers' interfaces and drawn addresses do not count | `FolderIdentity.DiffersOnceNoRealNetworkCardIsLeft`; not tried on a cloned machine |
| A single node that is rolled back | A restored folder has no home, and nobody to ask | A pulse names its primary's machine and path. `rollback` compares them before it removes the pulses | `test_a_rollback_of_a_single_node_is_doubted_only_in_a_copy` |
| Folders in which only 0.3.0 has run | They have no home | Every start writes log, so a folder that is younger than all its log is a copy | `test_a_copy_of_a_folder_that_never_noted_its_home_is_doubted` |

**Cost.** One `backup claim` after all nodes get new network cards at once, after a rollback that leaves one node at another path or machine than the last primary's, and after an upgrade that also copies all folders.

**What no fix can reach.** A copy of whole disks on machines with the same id and the same cards, or with no real card, reads the same from every source as the original after a restart, and the original says nothing. Whatever expiry
does after a restart, it therefore does in that copy. The same holds for whole disks on which only 0.3.0 has run, since that noted nothing. A copy of 0.3.0's folders that does not keep the files' times is not seen either.
