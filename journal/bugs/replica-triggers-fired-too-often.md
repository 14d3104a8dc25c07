# Replica triggers did their work too often

- **Found by** the outside check of clients and connectors.
- **How it showed.** Three deletions of equal rows posted nine reversals, and a fee for each transaction was posted for each row.
- **Cause.** A change that a trigger called off went on to the next equal row. All settings were undone after each row.
- **Fix.** A called-off change counts as applied, which also removes a second lookup. A superuser's custom settings last for the transaction. Keeping the whole undo list was rejected, since it grows with each row.
- **Test.** `tests/cluster/test_applied_changes.py`.
- **Cost.** None.
