# Salvage was sure, and left links and numbers out

- **Found by** the outside check of the operator's tools.
- **How it showed.** It exited 0 three times. A third table had followed a cleared link by `ON UPDATE CASCADE`, and stayed NULL. A link that was set to a function's default was not put back. After `RESTART IDENTITY`, new rows got `23505`.
- **Cause.** Only deletions were followed. The statement finds cleared links by computing the default again. Nothing looked at sequences.
- **Fix.** The first two are doubts. After a truncation or a drop, a statement moves the table's own sequence past the lost rows, if it is behind them.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** Both doubts come from the schema alone, so they may be needless.
