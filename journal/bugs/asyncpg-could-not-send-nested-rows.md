# asyncpg could not send a composite value that holds another

**Found by** the outside check of drivers. The driver raised "value too large to convert to int32_t".

**Cause.** The number of a row type was 2^31 plus twice its definer's oid. asyncpg writes a field's type as a signed number.

**Fix.** A new composite type gets its oid from a band below 2^30, and clients know it by that oid, as they do an enum. `shown_oid` converts wherever a type's number goes to a client.
Rows, keys and the catalog hold the same kind of number as before, so 0.5.0 reads them.

**Test.** `tests/clients/test_binary_rows.py`: the nested row, one oid in all catalogs, and a shard whose lead passes between the releases.

The check of the fix found that the stream of changes still gave the stored number: `test_types_have_the_oids_of_the_catalog`.

**Cost.** A shard can make 940 million objects, where 1,074 million had row types. While a node of 0.5.0 serves, it shows a new type under the other number.

**Rejected.** Lower numbers for all row types: stored keys hold them, and a program that has learnt a type's oid, as psycopg's `register_composite` does, would get plain text after the upgrade.
Storing the lower number for new types: 0.5.0 would take it for an enum's.

**Open.** So a type that 0.5.0 made keeps its oid, as does a table's row, and a type that is made after a shard's first 134 million objects. `tests/known_issues/test_open_false_errors.py` is expected to fail.
