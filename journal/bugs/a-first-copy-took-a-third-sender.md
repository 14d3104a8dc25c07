# A first copy took a third connection for replication

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** With only two of the publisher's `max_wal_senders` free, a first copy never began. With 0.5.0 it did.
- **Cause.** The search for the copy's last commit opened a connection of its own.
- **Fix.** It takes the one that exported the snapshot, once the copiers hold that. So it also reads the same host's log.
- **Test.** `tests/cluster/test_subscription_set_ups.py`.
- **Cost.** None.
