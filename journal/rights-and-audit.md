# Row security and the audit trail

## The problem

A superuser made another, disabled a trigger, deleted ledger entries and dropped that role, and nothing said who did it. A tenant could read another's account number from a view:
`SELECT * FROM mine WHERE id = 2 AND iban::int = 0` failed with that number in its message.

## Where a policy is tested

| Option | Verdict |
|---|---|
| Wrap the table in a subquery that is a barrier | Rejected. `UPDATE`, `DELETE` and `FOR UPDATE` need the table itself, so there would be two mechanisms |
| Put the policy first among the query's conditions | Rejected on reading the planner. An outer join that becomes an inner one appends its conditions after the `WHERE`, a volatile term waits for all joins, and terms with effects are sorted by cost |
| Wrap each of the reader's terms in `CASE WHEN policy` | Rejected. It is independent of order, but no join could use such a term as a key |
| Keep the policy on the relation, as *guards* | Chosen. `JoinOrder` ties them to that relation's scan and puts them first, so no rewriting of joins can move them |

Three places build a filter by themselves, and each had to be told: the arms of an `OR` that uses several indexes, and the two retests after a wait for a row.
The first guess was that order in the list of conjuncts would be enough. The arms put "no earlier arm was true" before the rest, and that is the reader's expression.

A policy's condition is stored as a view's query, which already survives renames and allows subqueries. Only a dump needed more: a policy has no `FROM` in which to give old names, so its own columns became mentions.
Dependencies are checked once, at the end of every DDL statement, and not in each of the eight places that look for views.

PostgreSQL tests the `WHERE` of `ON CONFLICT DO UPDATE` before the policy. We test the policy first.

In the past, a policy that joins a list of members would read the old list, so whoever was removed could read on for the whole history window. Such reads are refused.

## Where the trail is kept

| Option | Verdict |
|---|---|
| Each node's log file | Rejected. It does not follow a failover or a restore |
| Records in the log alone | Rejected for definitions. They expire with the archive, and listing them reads all of it |
| A table that superusers may not write | Rejected. Every statement would need an exception |
| A tree that has no name in SQL | Chosen. `SchemaChange::run` writes it, and all DDL ends there |

A commit's author is a role's oid, an IPv4 address and a port: 12 bytes with its framing, and 16 at most. A number for the session would be shorter, but needs a write at each login.
The mark before it is a varint that no encoder writes, so older commits read as before.

Commands must work without a primary, and a switchover must not wait for a sick disk. So a command waits in an outbox, whose file is written by another task, and goes to the primary only after the command has ended.
Sent earlier, a rollback's own entry would be rolled back. These entries are written as facts, which leave the catalog's version and so all plans alone.

Operators' tokens are digests in a file, and not roles in the catalog, because `failover` is needed when no node can read the catalog.

## Measured

A policy `tenant = current_user` adds 5 to 9% to 300,000 lookups by key in a PL/pgSQL loop, on a busy machine. What the audit costs the rate of payments is not measured.

Row estimates first used the planner's count, which takes the fuller of two nodes at each level. That was 35% high for rows of mixed lengths, and a thousand times for an index of long keys.
They are now the mean, over 64 evenly spread paths, of the product of the nodes' sizes.

The generator excuses two differences. PostgreSQL does not check rights for a subquery that it has optimised away, where Tideline refuses.
And it overlooks `pg_write_all_data` when a grant gives one of the two rights that an upsert needs, where Tideline allows it.
That one stays. The role may run both halves by themselves, so nothing leaks, and 0.6.0 allowed it, so a refusal would stop such upserts at the upgrade.

A barrier view first took any part of a condition that read no column, as PostgreSQL does. But `id = 2 AND (iban < 'M' OR fails())` then fails or not by a hidden value, which a reader can halve his way to.
So no part may be able to fail. The price is that `created > now() - interval '1 day'` is tested outside the view.
