# What applications and frameworks still lacked

We ran real schemas, clients and test suites beside PostgreSQL 18, and built what they lacked, commonest first.

## The counts

| Tests that pass | PostgreSQL | Before | After |
|---|--:|--:|--:|
| SQLAlchemy 2.1.9's dialect suite | 1,883 | 1,107 | 1,860 (99%) |
| 46 modules of Django 6.0.11 that use the database | 4,826 | 4,004 (with 6.0.0) | 4,146 (86%) |
| The same, with `C` as Django's only test collation | 4,811 | | 4,634 (96%) |

SQLAlchemy's setup creates the extensions `citext` and `hstore`. We removed that step for Tideline.

- **Django as it comes misses our aim of nine tenths.** One column with the collation `sv-x-icu` keeps `model_fields`, with 534 tests, from making its tables.
  Accepting the name and sorting by bytes would pass them, and give wrong orders. Real collations reach into every key and comparison, and were not built.
  `DEFERRABLE` unique keys stop `constraints`, with 101 tests.
- SQLAlchemy still misses virtual generated columns, `timetz`, `WITH TIES`, `SERIALIZABLE` and nested arrays.
- We had guessed that temporary tables were all that SQLAlchemy lacked. Behind them, 751 tests waited for a materialized view.
- Six public schemas (pgledger, Formance, Blnk, Hyperswitch, River and pg-boss) load without an error, and their dumps load into PostgreSQL.
  Short sessions of pg-boss, Alembic, Liquibase, Kysely, Drizzle, TypeORM and Sequelize give PostgreSQL's results. River's client and Rails 7.2 were not run.
- **One wrong answer did damage.** A default was shown as `public.uuid_generate_v4()`, for the sake of dumps. TypeORM compares that text with its own,
  and so dropped the default at its second start. Now the schema is named only if it is not searched.
- Mending a tool's first refusal proved little: Drizzle and Liquibase each had two more behind it, some only on a second run.

## Designs

| Feature | Chosen | Not built |
|---|---|---|
| `FULL JOIN` | A left join through the usual hash table, which notes the rows that it used. To other joins it is one relation, so spilling and ordering needed no change | A left join and an anti-join appended: it runs both sides twice, which is wrong for volatile ones |
| Grouping sets | Each row goes once for each set into one hash table, with its other keys NULL | An aggregation for each set: it reads its input again and again |
| `RANGE` with an offset | `key ± offset` in a type that cannot overflow, compared as sort keys. NULLs and `DESC` then need no code | A test for each pair of types |
| Materialized views | A table and a view with one oid. All that drops or renames already knew one of the two | A new kind of relation |
| `(a, b) IN (SELECT ...)` | One run of the subquery serves the test, and also gives each indexed field its list | A second run for the index: with `LIMIT` or `SKIP LOCKED` it could give other rows |
| `pg_stat_statements` | A table of counts for each thread, added up when read. Under `pgbench`, counting took 0.3% of the node's processor time in one short profile | Counters in the statement: one line for all cores |

## Speed

Milliseconds, the best of three, on four cores of a crowded machine. Repeats differed by up to twofold.

| | 1,000 rows | PostgreSQL | 500,000 rows | PostgreSQL |
|---|--:|--:|--:|--:|
| `FULL JOIN` | 0.8 | 0.6 | 333 to 396 | 291 to 311 |
| `ROLLUP` of two keys | 0.9 | 0.6 | 88 to 98 | 126 to 138 |
| `CUBE` of three | 1.9 | 1.0 | 368 to 414 | 253 to 477 |
| `RANGE` frame | 1.3 | 0.6 | 244 to 419 | 384 to 746 |
| `GROUPS` frame | 0.9 | 0.8 | 159 to 258 | 355 to 587 |
| Three functions over one window | 1.5 | 0.8 | 311 to 471 | 409 to 464 |
| A row `IN` all of another table | 0.3 | 0.3 | 253 | 209 |
| `stddev` | 0.1 | 0.1 | 22 | 24 |
| `power` of numerics, for one row in 100 | 0.4 | 0.2 to 0.4 | 84 to 86 | 28 to 52 |
| Create and refresh a materialized view; PostgreSQL without `fsync` | 4.9 | 2.2 | 406 | 248 |

The worst gap is `power`. Fewer square roots and guard bits made no difference that this machine could show.
