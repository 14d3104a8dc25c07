# What the manual of 0.5.0 promised less: SQL, clients and streams

A reader listed where that manual is weaker than before, contradicts itself, or admits a silent hazard.

A row is *fixed* if the linked entry has a fix and its test is in the tree; those tests were not all run again.
An *open* row names its expected failure in `tests/known_issues/`. "Not a bug" is a judgement from the manual, unless the row names code or a trial. "Unexplained" means that a failure left too little to find its cause.

## Weaker than before

| Subject | Outcome |
|---|---|
| Provisional answers | Not a bug, [as in the core](promises-of-the-core.md). Read-only transactions are [fixed](bugs/transaction-id-made-reads-provisional.md) |
| Sequences repeat numbers | [Partly fixed](bugs/accepted-loss-repeated-numbers.md) |
| A `CALL` has committed before its error | [Fixed](bugs/a-half-committed-call-invited-a-retry.md) |
| `40001` on a stalled or full standby | Open: `test_a_query_on_a_full_standby_outlasts_its_catching_up` |
| More cases of `40001` after DDL | Not a bug. They stand in for [wrong writes](bugs/a-default-partition-took-a-siblings-row.md), and a retry passes |
| An `UPDATE` that waited decides otherwise | [No bug](bugs/conditions-on-other-rows.md). The refusals are stated differences, and a retry passes. By reading |
| Each awaited step pays a round trip | Not a bug: it is the price of [a fix](bugs/answers-without-proof.md) |
| More known differences | Partly fixed, in [queries](bugs/small-differences-in-queries.md) and [routines](bugs/small-differences-in-routines.md) |
| `VACUUM FULL`, `COLLATE "C"` and `TRIGGER` have effects | Not a bug: so they have in PostgreSQL. The lost grant is [fixed](bugs/grant-of-trigger-stored-nothing.md) |
| Some views are refused | Not a bug: what is unsupported is refused |
| Foreign keys differ | The deferred check is [fixed](bugs/a-deferred-key-was-checked-too-early.md). A subscription checks none in PostgreSQL either. The rest are a refusal that PostgreSQL shares, and a stated lock. By reading |
| `REINDEX` of a primary key rewrites | Not a bug: the table is stored in that index |
| Waiting DDL may fail | Open: `test_open_locks.py` |
| A concurrent build beside `VACUUM FULL` | Open (no test) |
| Unicode 15; ASCII in an older shard | Not a bug. A database keeps its locale, or its indexes would be wrong |
| Two functions outlast a timeout | [Fixed](bugs/long-conversions-outlasted-a-timeout.md): `LongCallTest.LooksForInterrupts`. Not run again |
| Calls with effects follow the plan | Open (no test) |
| New limits | Not a bug: each is a refusal that loses nothing |
| A dump needs twice the room | Not a bug: a cost that [the manual](../docs/clients.md) states. By reading |
| Old definitions do not load from a dump | Open: `test_open_dumps.py` |
| Prepared statements after a migration | [Fixed](bugs/row-parameter-was-read-by-the-old-schema.md) for composite parameters. Other parameters keep their types, as in PostgreSQL; see below |
| A slot loses its log | Past `slot_log_limit` it is refused, which is no bug. Other ways are [fixed](bugs/slots-lost-their-log.md) |

## Contradictions

| Subject | Outcome |
|---|---|
| "Rolled back", after a procedure's commit | [Fixed](bugs/a-half-committed-call-invited-a-retry.md) for every error that invites a retry. Others keep PostgreSQL's codes |
| `40003`, class `53`, and slots | The same entry. One table now has them all |
| A failover ends every session | Not a bug: that sentence is about the primary's advisory locks |
| A large row is logged whole, or by pieces | The stronger one holds: changing a number in a row of 320 kB logged 8,427 bytes |
| A subscription skips nothing | Fixed for [later tables](bugs/a-replaced-table-left-its-subscription.md) and [lost commits](bugs/a-publisher-went-back-on-its-timeline.md). One case is open: `test_open_streams.py` |
| A failover needs nothing during a first copy | Open: `test_a_first_copy_goes_on_after_some_parts_were_committed` |
| A slot keeps every confirmation | Not promised: `test_a_commit_comes_again_if_a_crash_loses_its_confirmation` |
| `information_schema.routines` is empty | Only the manual was wrong: a query showed the function. It is corrected |
| Tables have no row types | The same |
| Options that are ignored | `origin` is [fixed](bugs/origin-none-was-ignored.md). So is [`plpgsql.variable_conflict`](bugs/variable-conflict-was-ignored.md). The others change no result |
| Which collations work | The manual is corrected |
| `ROLLBACK` takes no time | The manual is corrected: it has nothing to undo |
| Publishing holds writers back | Not a bug. In a trial a writer passed while the publication waited, as with a schema change |
| Queries never wait for one partition | The stronger one held in a trial, beside an open `ALTER`, `TRUNCATE` and `DROP` |
| A listener that idles in a transaction | Not a bug. It gets nothing more and is then closed, so it sees no gap: `AListenerThatFallsTooFarBehindGetsNoMoreAndHarmsNobody` |
| `TRIGGER` lets a role replace a trigger | Not a bug: PostgreSQL documents the same. Not run there |
| Differences that only the known issues list | The manual now points there |

## Silent hazards

| Subject | Outcome |
|---|---|
| A publisher loses commits | Fixed for [a failover](bugs/a-publishers-failover-went-unnoticed.md) and [an old disk](bugs/a-publisher-went-back-on-its-timeline.md) |
| Changes loop between two servers | [Fixed](bugs/origin-none-was-ignored.md) |
| What a publication does not send | Not a bug: as in PostgreSQL. Partitions are now named too. A shard [stops at a missing publication](bugs/a-subscription-passed-over-a-missing-publication.md) |
| The scripts for moving in | [Fixed](bugs/moving-scripts-ended-early.md). The manual now names materialized views. The fingerprint still covers only tables |
| A subscription fires no ordinary trigger | Not a bug: as in PostgreSQL |
| Its password is in the catalog | The same |
| `REPLICATION` reads all published rows | The same |
| A trigger runs with its writer's rights | The same |
| Temporary rows are logged | Not a bug: the manual says so, and promises nothing else |
| A dropped column stays in backups | The same |
| ASCII in an older shard | See above |
| Effects in joins; an `UPDATE` that waited | Open, as above |
| Equal rows may share a `ctid` | Not a bug. The usual removal of duplicates left one of three |
| Small differences in routines | `plpgsql.variable_conflict` is [fixed](bugs/variable-conflict-was-ignored.md). The rest remain, and the manual lists each as a difference. By reading |
| Old parameter types | Not a bug. After a column went from `integer` to `numeric`, an older prepared `INSERT` stored 1.5 as 2, on PostgreSQL too |
| Views of the catalog lack rows | Open: `test_pg_locks_shows_a_locked_table` |
| psql, dates, `tzdata`, advisory locks and notifications | Not a bug: as in PostgreSQL |
| The upgrade finishes unasked | [Fixed](bugs/a-role-without-rights-could-write.md) for a role without rights. Otherwise open (no test) |
| The example's triggers | Not a bug. Each commit's entries sum to zero, so their total does without a lock. An owner can pass a trigger in PostgreSQL too |
