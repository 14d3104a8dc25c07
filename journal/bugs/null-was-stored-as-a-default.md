# DEFAULT NULL was stored as a default

**Found by** the tester of the clients. 0.3.0 has it too.

**How it showed.** A column with `DEFAULT NULL` was changed to a domain with a default. Inserts stored `NULL`, where PostgreSQL stores the domain's default.
`TYPE ... USING` and `ADD GENERATED` were refused for a default that PostgreSQL does not have.

**Cause.** PostgreSQL drops a default that is a bare `NULL` of the column's type, unless that type is a domain. We kept it.

**Fix.** `drop_if_null` does the same, for columns and for domains.

**Test.** `tests/differential/cases/null_defaults.sql`.

**Cost.** None. Such defaults of older catalogs stay, and are listed, since PostgreSQL keeps one that a change of type has left.
