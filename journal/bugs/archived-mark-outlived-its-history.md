# What an abandoned history had archived counted for the new one

**Found by** the tester of the core, on 0.4.0: after `failover --accept-data-loss --without-repository`, nodes deleted new log that was not archived.

**Cause.** A lagging standby hears how far the archive reaches, also past its own log. That position only ever rose, and the new timeline began before it.

**Fix.** `Storage::enter_timeline` cuts it to the fork whenever a node leads or follows.

**Test.** `test_what_an_abandoned_history_archived_does_not_count_for_the_new_one`.

**Cost.** None.
