# Definitions that gave a dump that does not load

**Found by** the outside check of dumps, and the last by the tester of the clients.

| Definition | Cause | Fix |
|---|---|---|
| An identity on a domain over an integer | Only the base type was tested. PostgreSQL refuses the column | `22023`, as there, also for `ADD GENERATED` and a change of type |
| A view that was replaced by a query which names it | `pg_dump` breaks a cycle of several views with a stub, but not a cycle of one. PostgreSQL's own dump of it fails alike | `0A000` |
| A sequence `OWNED BY` a table of another owner | Only their schemas were compared | `55000`, as in PostgreSQL |

**Tests.** `tests/differential/cases/namespaces.sql`, `owners.sql` beside it, and `ViewTest.CannotNameItself`.

**Cost.** Catalogs that have one still open, but their dumps may not load until the definition is changed. The changelog says how.

[Domains over enums, and the sequences of older catalogs](dump-of-a-domain-over-an-enum.md), came later.
