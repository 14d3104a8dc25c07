# A role that may write nothing lost its temporary tables

**Found by** the check of the fixes to SQL. Reports that ran on 0.5.0 got `42501`.

**Cause.** Such a role could fill the log through them, and the first fix refused them altogether.

**Fix.** It may write 16 MiB a minute of rows, entries and definitions. The count is by role, since a new connection would reset one by session.

**Test.** `test_only_a_role_with_some_grant_fills_temporary_tables_without_limit`.

**Cost.** A larger report needs a grant. The limit is on the rate, so a session that stays can still grow slowly.

Readers [have since lost the ration](large-temporary-table-is-refused.md).
