# A rollback removed a younger slot in silence

- **Found by** the field check.
- **How it showed.** The consumer made its slot again, kept 20 undone payments, and missed 19 new ones.
- **Cause.** Slots are rows, so the rollback took their creation back.
- **Fix.** A creation also rewrites the slots' anchor row, which marks its commit's summary. The rollback collects those names from the log that it gives up, and the new primary stores them as lost. Asking a live node was rejected: a stopped shard has none.
- **Test.** `tests/cluster/test_lost_slots.py`.
- **Cost.** `given-numbers` has format 2. Accepted losses, restores and the slots of 0.5.0 [came later](a-loss-or-a-restore-forgot-younger-slots.md).
