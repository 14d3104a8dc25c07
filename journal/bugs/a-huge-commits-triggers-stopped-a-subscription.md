# A huge commit's triggers stopped a subscription

- **Found by** the outside check of subscriptions and salvage.
- **How it showed.** `pg_notify` for each row gave `54000`, and `set_config` gave `53200`.
- **Cause.** A subscription cannot split a transaction to keep under the limit of notifications. The memory of an undone setting was given back only once no other could be undone, and a superuser's custom one stays.
- **Fix.** Past the limit, the commit closes all listeners, as it does one that is too far behind. An undone setting gives its memory back at once.
- **Test.** `tests/cluster/test_replica_triggers.py`.
- **Cost.** Listeners of other channels are closed too.
