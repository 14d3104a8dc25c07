# A later edit of a node's file did not win over `settings set`

**Found by** a tester, as a lead.

**Cause.** An edit was recognised by the value on which all files had agreed. There was none if the files differed, or while a member was silent.

**Fix.** The shard's settings note what each node's file said when the value was set, or when that node was first heard afterwards.

**Test.** `test_a_later_edit_wins_on_its_node_where_the_files_differed`, `ShardSettings.ALaterEditWins...`.

**Cost.** An entry for each node and such setting. `settings show` was [mended later](setting-too-large-for-any-node.md).
