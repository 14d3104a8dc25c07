# Views, rights and depth in 0.3.0

| What | Why the checks and the argument missed it | Now |
|---|---|---|
| A view read the wrong table, column or value | The argument had no line for views. They were stored as edited text and looked up by name again, so each edit was a claim about the grammar and about scopes that nothing tested. The comparison with PostgreSQL made views over one schema, with short plain names | S11. Readers bind by oid, in the names of the view's day. `CREATE VIEW` compares the bindings of what it stores with those of what was written |
| A dump of a view with a domain's column did not load | Expressions forget domains, and the dumps that were tested had no view that pg_dump writes twice | An output column carries its domain, and the catalogs show it |
| A revoked right still worked under `REPEATABLE READ` | S1 gives a statement the catalog of its snapshot, and rights are in the catalog. The patch for that listed tables and views, and the test tried just those | S12. The one place that tests rights looks past the snapshot, and the list is gone |
| Rights of the wrong role | The role was switched only while a view was bound, so what is tested while running saw the session's. The comparison with PostgreSQL ran as a superuser | A sequence is tested with the plan. A key's default is computed as the table's owner |
| `DROP ROLE` and `DROP SEQUENCE` passed a new dependent | Locks for dependencies were added kind by kind, with schemas and types. Tests of races covered the kinds that had locks | Saving an object locks all that it names |
| One statement ended the process | "Depth is limited by the parser" is true of what is written, not of what the planner makes of it. Each limit was tested alone | S13. The limit is where nodes are made. A test puts the deepest expression under the longest chain of queries |
| Literals read again, untested parameters, unguarded cursors, a zone an hour off | Each needs two features at once, or one hour in years. The generators draw one statement at a time | A case for each |

Siblings that the search found: `schema.view.column` ignored the schema in any query. Nested row comparisons made trees 200 times deeper
than their text. `DROP INDEX` passed a new check or view that named the index. An owner who was replaced while waiting for a lock went ahead.

## How to keep a view

These were reasoned about, not measured.

| Option | Consequence |
|---|---|
| Store the bound tree, as PostgreSQL does | Needs a stored form of every node and a printer of whole queries. A 0.3.0 standby could not load the catalog, and its views would still need today's reader |
| Mend each edit of the text | Leaves the next wrong edit to be found by a user |
| Bind through the record's oids and old names, and verify each new view | The record is unchanged, so 0.3.0's views are bound too and both releases read new ones |

We took the third. Text is still edited for `pg_get_viewdef`, but a wrong edit now refuses the view. What 0.3.0 stored wrongly cannot
be mended, since the schema in `schema.table.column` is gone from the record. A view's domains are derived when the catalogs are read,
for the same reason that the record stays as it is.

## Left as it is

A role that may insert into a table can call `nextval` on its identity sequence by name, which PostgreSQL refuses. It could
draw the same numbers by inserting.

## What failed

The two limits on depth did not at first hold together under AddressSanitizer, whose frames are larger: folding took several frames
for each level, one with a whole node in it. The test stayed, and folding now keeps its large frames out of the recursion.
