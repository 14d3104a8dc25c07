# 0.5.0 changed the function of an index that it could not parse

**Found by** the outside check of upgrades. 0.6.0 led for a moment and settled a unique index. 0.5.0 then led again, and accepted `CREATE OR REPLACE` of its function. After the upgrade, lookups missed rows and the key took duplicates.

**Cause.** [An earlier fix](old-indexes-had-outdated-entries.md) stored the index's expressions so that 0.5.0 could not parse them. That release finds what an index uses from those expressions, and so found nothing.

**Fix.** Only the first part cannot be parsed, which keeps the table unwritten. The stored predicate is one that no query implies, and mentions that part and the true predicate. So 0.5.0 sees every use, and refuses the change itself.

**Test.** `test_the_last_release_changes_no_function_of_a_corrected_index`.

**Cost.** The record holds two expressions twice.

**Open.** While 0.5.0 leads, it refuses writes to such a table. `test_the_last_release_writes_a_table_with_a_corrected_index` is expected to fail.

**Rejected.** A digest of the functions in the index's mark: it would notice a replacement afterwards, but a dropped function would leave the table unwritable. An unparsable check in place of the part: 0.5.0 could then not drop the index.
