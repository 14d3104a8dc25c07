# The room of a standby that may not save writes admitted them

Found by an outside check of 0.4.0. With the other zone's disks full, or the one roomy standby barred, no write got `53100`: commits hung, and
reads behind them.

**Cause.** The primary went by the best room of all connected standbys. **Fix.** It leaves out those that may not join the sync set. **Cost:** none.

**Tests.** `StandbysRoom.ThatOfOneWhichMayNotSaveWritesIsNotEnough`, `test_the_room_of_a_barred_standby_admits_no_write`.

**Two siblings,** from the outside check of these fixes:

- While no standby was connected, their limit was lifted. A large unsaved INSERT then made a best log that no standby had room for, and no election
  ended. Their last word now holds: `StandbysRoom.ItsLackOutlastsTheConnection`. If another program fills the standbys' disks instead, that state can still come about.
- [Pages outgrew a paused standby's disk](pages-outgrew-a-standby.md).
