# Two definitions gave a dump that does not load

**Found by** the outside check of dumps.

| Definition | Cause | Fix |
|---|---|---|
| An identity on a domain over an integer | Only the base type was tested. PostgreSQL refuses the column | `22023`, as there, also for `ADD GENERATED` and a change of type |
| A view that was replaced by a query which names it | `pg_dump` breaks a cycle of several views with a stub, but not a cycle of one. PostgreSQL's own dump of it fails alike | `0A000` |

**Tests.** `tests/differential/cases/namespaces.sql` and `ViewTest.CannotNameItself`.

**Cost.** Catalogs that have either still open, but their dumps load nowhere until the definition is changed. The changelog says how.

**Not refused.** A foreign key on a domain over an enum, since the manual of 0.3.0 offers it. It [stays open](leads-on-answers.md).
