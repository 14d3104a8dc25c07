# A deferred replica trigger stopped a truncation

- **Found by** the outside check of clients.
- **How it showed.** A commit that inserted into a table and truncated it stopped the subscription with `55006`.
- **Cause.** `TRUNCATE` refuses a table with pending events, which the publisher did not have.
- **Fix.** In a subscription it first fires those of its own tables. Firing all would run another table's check of the whole transaction halfway.
- **Test.** `tests/cluster/test_replica_triggers.py`.
- **Cost.** None.
