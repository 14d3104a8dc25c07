# The numbers of lost log slipped through in three more ways

**Found by** the outside check of the core, as a lead. A test then showed it.

**How it showed.** After an accepted loss, a sequence stood below numbers that it had given.

**Cause.** A lost node that won an election cut its log without reading its numbers. A primary took such numbers after its writes had stopped for a rollback, which then gave them up. And `recover-etcd` recorded an earlier timeline, so the leaps of later ones were not counted.

**Fix.** The winner keeps them as a follower does. A stopped primary refuses them, so the node brings them to the next. After a recovery, each timeline before the loss counts as a leap.

**Test.** `test_returning_numbers.py`.

**Cost.** After a recovery, sequences may leap further than they need.

**Also tried.** A lost standby that ran on, cut off from etcd, and was fenced by a switchover. It did not cut its log: it asks etcd first once the new history has an earlier timeline that its record does not know, and before any rewind.

**A fourth way.** The fence of the lossy election itself reaches such a standby late, and it needs no rewind. Its record showed no loss, so it cut its log unread.
Now it asks etcd before it cuts log for a timeline that its record lacks. Without an answer it keeps the numbers as if there had been a loss. That costs up to a quarter of `failover_timeout`, and may skip numbers that nobody was given.
The test is `test_it_runs_on_without_etcd_and_hears_of_the_election_late`.

**That test found a fifth,** once in twenty runs. A standby that had not yet replayed the lost log went on serving, and only one that caught up handed its numbers over. Now each does as it begins to stream.
