# An upsert that set a key to its own value passed FOR KEY SHARE

**Found by** the comparison of locks with PostgreSQL. 0.3.0 has it too.

**How it showed.** `ON CONFLICT (id) DO UPDATE SET id = excluded.id` went ahead where PostgreSQL waits. The key stayed, so no child lost its parent.

**Cause.** The lock's strength followed the values, as in a plain `UPDATE`. For an upsert PostgreSQL goes by the `SET` list.

**Fix.** An upsert whose `SET` names a unique column locks the row `FOR UPDATE` first.

**Test.** `test_an_upsert_that_names_a_key_waits_for_those_who_share_it`, in both orders and on both servers.

**Cost.** Such an upsert writes one more version, waits for the writers of the row's children, and holds new ones up.
