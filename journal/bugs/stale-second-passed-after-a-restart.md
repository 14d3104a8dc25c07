# An old copy of the second repository passed after all nodes had restarted

**Found by** the outside check of backups.

**How it showed.** The primary filled the copy on its stale mount, and the true second got nothing.

**Cause.** The nodes told each other the second's count, but did not store it.

**Fix.** They store it beside the first's, with a checksum of the URL.

**Test.** `test_an_old_copy_of_the_second_is_known_after_all_nodes_have_stopped`.

**Cost.** An old copy now always needs `backup init --second`.
