# Salvage failed on a key beyond its old type

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** Outside the history window, `salvage` stopped with "out of range" after a key had become a `bigint`, and likewise for a new label of an enum. After a `varchar` key was widened, it doubled a row whose key had grown longer, and exited 0.
- **Cause.** The search for changed keys cast today's keys to the old type, which refused or cut them.
- **Fix.** A key is old only if the past has a row with the very same text. If that question fails, the key counts as new, which at worst gives a needless doubt.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** Two more round trips for each 5,000 keys.
