# Functions and procedures

Ten of eleven public ledgers and job queues need functions. A payment that is one call also holds its rows for no round trip.
`src/sql/routine/README.md` has the design.

| Question | Options | Chosen |
|---|---|---|
| Who parses PL/pgSQL? | libpg_query's `pg_query_parse_plpgsql`; a grammar of our own | Our own, with the SQL inside going to libpg_query. Version 15 of the library has no catalog and declares no parameters. Tried: it refuses `r.a := 1` for a row or a `%ROWTYPE`, and `$1 := 2`. It still gives us the names of conditions |
| How do variables reach a statement? | Rewrite names to `$n`; tell the binder which nodes may be variables | The second. Only the binder knows whether a name is also a column, and a heading keeps its name |
| Who keeps compiled bodies? | Each session, as PostgreSQL does; the engine | The engine. A thousand idle sessions would each hold a copy against `query_memory` |
| What is a row value? | Separate values in variables only; a value with a type in the catalog; one that describes itself | The last. pgledger passes arrays of a composite type and a table's row as arguments, so the first is too little. The last also covers `record`, and output needs no catalog. It costs a copy of the names in each value, so a column must get another form |
| May an index trust `IMMUTABLE`? | Yes, as PostgreSQL does; check while it runs | Check. Here an index alone answers queries, and an entry is removed by computing it again. One that came out differently would outlive its row and show in counts. For the same reason such a function cannot be replaced |

## Beside PostgreSQL 18

Three alternating runs. Each server had a synchronous standby and its data in memory, and all shared four cores with the client, on a machine
with a load of about 50. So only the ratios say anything.

| | Tideline | PostgreSQL |
|---|--:|--:|
| pgledger's transfer, a second: 16 clients, 10,000 accounts, payers by Zipf's law | 5,529 to 6,200 | 1,399 to 1,537 |
| 3 million rounds of a loop with `IF` and a sum, ms | 303 to 365 | 194 to 243 |
| A million calls of `n + 1` in PL/pgSQL | 148 to 205 | 373 to 406 |
| The same in SQL, which PostgreSQL inlines | 140 to 239 | 143 to 169 |
| 200,000 `SELECT INTO` by key | 364 to 417 | 885 to 1,072 |
| 30,000 errors raised and caught | 118 to 140 | 35 to 40 |
| Filling and reading an array of 20,000 integers | 5 to 6 | 4 |

The last was the worst gap, at 3,636 ms, since each element copied or walked the array. Appending is now done in place, and an array of only words is indexed directly.
Caught errors are the worst now. They are C++ exceptions, at 4 µs each, and were left so.
In a transfer, making pgledger's three identifiers takes about a quarter of the statement's time, and starting its nested statements an eighth.

## Wrong guesses

- That a row which this transaction has changed since the snapshot may always be passed over. That was true while only the statement itself could have done so.
  `UPDATE t SET n = f()`, where `f` updates the same row, lost the outer change without a word. The differential cases showed it. It now fails with 27000, as in PostgreSQL.
- That a `FOR` loop may read its query row by row. PostgreSQL reads 10 and then 50 ahead, so a loop over `FOR UPDATE` has locked rows before its body changes them. We now do the same.

## Not built

Inlining; reading ahead for the keys of a function's later statements, which matters once rows are on disk; polymorphic types; cursors.
