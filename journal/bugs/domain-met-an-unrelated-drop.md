# A domain's new check failed beside an unrelated drop

**Found by** the tester of clients. 0.3.0 has it too.

**How it showed.** `ALTER DOMAIN ... ADD CHECK` waited for a payment, while another session dropped an unrelated table and its domain.
It then failed with `XX000` and was rolled back. `CREATE DOMAIN` with a check failed so too, now and then, with no wait.

**Cause.** `verify_columns` walked the tables of the catalog that it began with, and looked their domains up in the newest.

**Fix.** Each column is judged by its own catalog. No column can gain the domain meanwhile, since that needs its lock.
The other loops over a catalog in `src/sql/ddl` were read for the same mistake.

**Test.** `test_a_domain_is_altered_while_an_unrelated_one_is_dropped`.

**Cost.** None.
