# Salvage filled a namesake in another schema

- **Found by** the outside check of the operator's tools.
- **How it showed.** The role's `search_path` was `tenant, public`, and both had `accounts`. The statements for `public.accounts` put its rows into the tenant's table. After a `DELETE FROM accounts`, `salvage accounts` said that no row was missing.
- **Cause.** The command works with the path `public`, and printed names as that path shows them.
- **Fix.** The statements give the schema of each table and sequence, and of the names in a default. A bare name that the role's path takes for another table is refused.
- **Not chosen.** A `SET LOCAL search_path` before the statements, which would change what their triggers find. Reading a bare name by the role's path, since `tideline log` prints the tables of `public` bare.
- **Test.** `test_the_statements_mean_the_same_under_any_search_path` and `test_a_bare_name_is_refused_if_the_search_path_gives_it_another_meaning`.
- **Cost.** Under such a path, a script must give the schema.
