# A few rare forms end otherwise than in PostgreSQL (open)

- **Found by** the outside check of the fixes of SQL. 0.5.0 has them too.
- **How it shows.** A set-returning call under `AND`, `OR` or `IN` is accepted, where PostgreSQL gives `42804`. `"numeric"(1)` gives `42883` beside a user's function of that name, and an index on `n(t)` gives `42703`, where PostgreSQL takes both.
- **Cause and fix.** Not looked for.
- **Test.** `test_a_rare_form_ends_as_in_postgresql_or_as_unsupported` is expected to fail.
