# Salvage missed rows that a TRUNCATE took

`salvage` looked for keys that were gone, and for the rows that referred to them. After a `TRUNCATE` that left two kinds out, without a word.

- `CASCADE` empties whole tables, so rows whose link was null were lost too.
- After `RESTART IDENTITY`, new rows take old keys. The old rows passed for present, and their cascades were not followed.

The command must know that a table was emptied. An empty table is no sign of that under load. `pg_class.relfilenode` is, since a tree's serial number is never reused.
A rewrite changes it too. That only adds suspects, and an updated row among them makes the printed `INSERT` fail.

Rows whose key is taken could have gone into a table of their own, outside the printed statements. Their payments would then have been put back on the new holder's account.
So they count as lost, and nothing goes back until the operator has settled the keys.

## The same after a DELETE

A key that was inserted again looked like an update, so the old row and its cascades were left out. We guessed that only the log could tell the two apart.

| Option | Verdict |
|---|---|
| Read the log since the moment | Exact, but 1.2 TB for each hour of peak |
| Compare contents | Reads every large value, takes each update for a loss, and misses the cascades of a row that was inserted again as it was |
| Compare the rows' headers, through the hidden column `tideline_version` | Chosen. A header already counts insertions over a tombstone, and marks a version that has none before it |

Within the history window no tombstone is removed, so the count is exact. Without one, a key may have been deleted, cleaned up, inserted and then updated, which leaves no trace.
So there each updated row is *doubtful*, as is each missing row that referred to one. They are stored and named, but not put back. That costs a search of the referrers of every row that was updated since.
