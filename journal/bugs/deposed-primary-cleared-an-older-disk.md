# Following a deposed primary cleared a machine on an older disk

**Found by** the tester of the fixes to roles. A primary was cut off and deposed, one of the others came back on an older disk, and a switchover to that one dropped 100 archived payments.

**Cause.** A restarted machine of etcd was suspected only until it had caught up with any primary. The deposed one refused to change its sync set, but its follower passed for current.

**Fix.** A primary reports that its vigil is broken, and hearing such a primary does not begin a standby's. A machine of etcd is suspected until its vigil has begun. `status` says why commits wait.

**Test.** `test_a_deposed_primary_hands_nothing_over_to_a_machine_on_an_older_disk`, `Losses.FollowingAPrimaryThatWasCutOffClearsNoOlderDisk`.

**Cost.** Two flags in a report.
