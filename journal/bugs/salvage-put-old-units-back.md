# Salvage put old units back

- **Found by** reading the code.
- **How it showed.** After a `DELETE` of all rows and `ALTER ... TYPE int USING amount * 100`, the statements inserted the old amounts.
- **Cause.** In the catalog, a conversion that keeps the type looked like a `TRUNCATE`.
- **Fix.** Each column's conversions are counted in a tree of their own, and salvage compares the counts. A field in the column's record was rejected, since 0.5.0 could not read the table during an upgrade.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** One small row for each converted table. A primary of 0.5.0 counts nothing.
