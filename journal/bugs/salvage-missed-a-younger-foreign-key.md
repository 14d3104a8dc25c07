# Salvage missed a younger foreign key's cascade

- **Found by** the outside check of subscriptions and salvage.
- **How it showed.** A key was added between the moment and the mistake. The rows of its cascade were not found, and the command exited 0.
- **Cause.** Only the foreign keys of the past were followed.
- **Fix.** Today's are followed too, under the columns' old names. A key on a younger column, or through a younger table, is a doubt.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** Orphans that were removed so that a key could be added after the mistake count as lost too.
