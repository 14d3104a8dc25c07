# A commit without a time passed for a forked log

- **Found by** the check of the fixes to subscriptions, slots and salvage.
- **How it showed.** A subscription disabled itself after its first copy, and said that the publisher's log was not the one that it had followed. 0.5.0 went on.
- **Cause.** PostgreSQL sends the time 0 for the first commit of a session that has a replication origin. The check of the last commit took that time for "there was no commit".
- **Fix.** A time of 0 is read as 1. It is only ever compared.
- **Test.** `tests/cluster/test_restored_publishers.py`.
- **Cost.** None.
