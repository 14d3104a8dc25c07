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

No rollback undoes `setval`, so its entry is a fact, logged before the change. A slot may be made through a standby, so its entry goes with the request, and the primary writes both in one commit.

A rollback's leader stops replaying as it prepares, and so misses the entries of that time. It could ask the primary for them, but would need a file of its own to keep them through a crash.
The primary has one, its outbox. So it puts its last two days of entries there as it stops, and the next primary takes those that it lacks.

The outbox once held at most 10,000 commands, and later ones ran unrecorded. Refusing them would have needed a list of the commands that mend a shard, which is nearly all of them. The limit went instead.

## What EXPLAIN shows

The planner counts index entries with the statement's own values, so a cost told a tenant whether a hidden row had a value. Hiding the costs is not enough, since the choice of an index tells it too.
Planning every tenant's statement for typical values would have cost them their plans on uneven data. So only `EXPLAIN` does that, and it may show another plan than the one that runs.

## Measured

A policy `tenant = current_user` adds 5 to 9% to 300,000 lookups by key in a PL/pgSQL loop, on a busy machine.

The audit adds 143 to 171 instructions and 12 bytes of log to a payment of 94,700 instructions, which is under 0.2%. Callgrind counted 5,000 payments of seven prepared statements in one session of the engine,
three times with a scratch build that leaves the author out and three times without. The protocol and replication were not counted, so a node's share is smaller.

Row estimates first used the planner's count, which takes the fuller of two nodes at each level. That was 35% high for rows of mixed lengths, and a thousand times for an index of long keys.
They are now the mean, over 64 evenly spread paths, of the product of the nodes' sizes.

The generator excuses two differences. PostgreSQL does not check rights for a barrier view that it has optimised away, where Tideline refuses. A policy beside one that is plainly true was a third, until it needed no rights here either.
And it overlooks `pg_write_all_data` when a grant gives one of the two rights that an upsert needs, where Tideline allows it.
That one stays. The role may run both halves by themselves, so nothing leaks, and 0.6.0 allowed it, so a refusal would stop such upserts at the upgrade.

A barrier view first took any part of a condition that read no column, as PostgreSQL does. But `id = 2 AND (iban < 'M' OR fails())` then fails or not by a hidden value, which a reader can halve his way to.
So no part may be able to fail. The price is that `created > now() - interval '1 day'` is tested outside the view.
