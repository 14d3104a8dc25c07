# Three differences from PostgreSQL in migrations

**Found by** the generated migrations: nine times in 101 seeds, of 96,000 statements. 0.3.0 has them too.

| How it showed | Cause | Fix |
|---|---|---|
| After a key's column had changed type, one server refused a `DELETE` that the other cascaded | PostgreSQL makes the key anew, so it acts last. Ours kept its oid, and so its turn | It gets a new oid, if that changes the order. Several are made child by child, the altered table first, which a further 30,000 statements showed |
| DDL ran where PostgreSQL gives `55006` | PostgreSQL queues a deferred check for every inserted child, even with a `NULL` key, and for a second write to a row | Such a write marks its table as awaiting checks. A parent whose key was `NULL` no longer does |
| A change of type that broke two things named the other one | We tested checks, then indexes, then keys | Indexes first, and then constraints by age |

A stored turn beside the oid would need no lock, but 0.3.0 could not read such a record during an upgrade.
A new oid does need both tables locked against writers, since a deferred check names its key by oid, and is dropped if that has gone.

In general, a statement that is wrong in two ways may still report either, as the manual says.

**Test.** `tests/differential/cases/retyped_keys.sql`.

**Cost.** A change of type that moves a key holds up writes to its other table too, as in PostgreSQL, and gets `55006` if that table has deferred checks.
