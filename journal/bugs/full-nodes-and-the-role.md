# A node with a full disk could not elect or rejoin, and was made primary

Found by the outside checks of storage and of elections.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| After a restart, full standbys took no log, so no timeline started and no log was ever freed | A standby stopped at half the reserve | It takes a quarter of the reserve to reach a new timeline's start | `Space.AShortStandbyStillTakesTheLogThatEndsAnElection` |
| An old primary with a disk full of archived log never followed | Clean-up waited for the ring for good. And cutting the log needs a flush, which needs the room that only the stream gave | Nobody fills the ring of a stuck log. A short node frees log on the primary's greeting | `Room.ALogThatIsStuckOnAFullDiskIsFreedWithoutAStream` |
| A nearly full standby was made primary beside two with room | No choice knew of room | Elections and switchovers rank such a node last. It relieves only a primary that hangs | `Candidacy.ANodeWithAFullDiskGoesAfterAColdOne`, `test_a_standby_with_a_full_disk_is_not_given_the_role` |

The first script already passed once a primary refused writes for its standbys' room, which keeps their lag small. The second no longer gets its
primary to give way, since clean-up now waits; it was carried over with a `failover`.

**Cost.** One more flag in a node's report. A node of 0.3.0 counts as having room.

A primary whose own disk is nearly full [now gives way](full-primary-kept-its-role.md).
