# A value that was saved after a rollback could not be read on any node

**Found by** the outside check of large values.

**How it showed.** Both standbys became unusable as they replayed the value. After a restart no node served.

**Cause.** A rollback cuts a pack by its name, and its index still lists the abandoned records. If a new record ended where one of those did, the
reader dropped the right bytes for that entry, which then failed its checksum.

**Fix.** The reader tries both. Ignoring entries that start past the cut was considered, but a return to an earlier history may cut in the middle of
an abandoned record.

**Test.** `RolledBack.ANewRecordMayEndWhereAPackedOneDid`.

**Cost.** One more read for a record that lies across the end of a pack.
