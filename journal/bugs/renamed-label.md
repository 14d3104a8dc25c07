# A renamed label in stored expressions and plans (does not happen)

**Suspected by** the outside check of queries: a literal in a view, default, check or index might mean another label after `ALTER TYPE ... RENAME VALUE`.

Three labels were rotated under defaults, checks, a domain, partial and expression indexes, views, prepared statements and queries that share a shape.
All that is stored keeps its value, since it holds the label's rank and not its text. An index on a label's text is refused, as in PostgreSQL.

One thing differs. A prepared statement reads its literal again at once. PostgreSQL keeps the old value until something else makes it plan again, and then does the same. The manual says so.

**Test.** `tests/differential/cases/renamed_labels.sql`.
