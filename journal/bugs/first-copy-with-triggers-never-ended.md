# A first copy with triggers never ended

- **Found by** the outside check of clients and connectors.
- **How it showed.** Fifteen tries in a minute all ended in a deadlock.
- **Cause.** Tables whose triggers write the same rows were copied side by side, and the victim stopped the winner.
- **Fix.** Tables that call functions are copied one after another.
- **Test.** `tests/cluster/test_applied_changes.py`.
- **Cost.** They take longer.
