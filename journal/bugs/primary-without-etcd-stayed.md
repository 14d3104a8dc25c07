# A primary that could save nothing kept its clients, or its role

**Found by** the outside checks of elections and roles, on 0.3.0.

**Cause.** Any standby that it heard kept its doors open, even one of its own zone. And one that alone could not reach etcd went on saying that it led, so nobody stood.

**Fix.** Without etcd, only the sync set keeps the doors open. A leader that has needed etcd in vain for five seconds resigns, if another node reaches etcd and would win.

**Test.** `test_a_primary_that_is_cut_off_with_its_own_zone_turns_clients_away`, `test_a_primary_that_alone_lacks_etcd_gives_way_when_it_needs_it`.

**Cost.** None.
