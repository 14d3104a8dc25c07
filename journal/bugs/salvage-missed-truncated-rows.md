# Salvage missed rows that a TRUNCATE took

`salvage` looked for keys that were gone, and for the rows that referred to them. After a `TRUNCATE` that left two kinds out, without a word.

- `CASCADE` empties whole tables, so rows whose link was null were lost too.
- After `RESTART IDENTITY`, new rows take old keys. The old rows passed for present, and their cascades were not followed.

The command must know that a table was emptied. An empty table is no sign of that under load. `pg_class.relfilenode` is, since a tree's serial number is never reused.
A rewrite changes it too. That only adds suspects, and an updated row among them makes the printed `INSERT` fail.

Rows whose key is taken could have gone into a table of their own, outside the printed statements. Their payments would then have been put back on the new holder's account.
So they count as lost, and nothing goes back until the operator has settled the keys.

After a `DELETE`, a key that was inserted again still looks like an update. Only the log could tell them apart.
