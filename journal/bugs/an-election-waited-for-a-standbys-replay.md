# An election waited for a standby's replay

**Found by** the outside check of [the limit on unreplayed log](missed-log-took-the-room-of-its-pages.md), before 0.6.0 was released.

**How it showed.** The primary of three nodes died while one standby was behind. With 50 MiB free, that standby had room for the 10 MiB of log that it lacked, but not for its pages. No primary came in 50 s, where 0.5.0 had one at once.
With room, and a slowed replay of 158 MiB, the election took 23 s in place of 0.5 s.

**Cause.** The winner needs a standby to flush the start of its timeline. The limit made that standby replay most of the log before it.

**Fix.** The limit holds only once the start of the timeline is saved. No log is freed before that, so holding it back saved no room.

**Test.** `test_an_election_does_not_wait_for_its_replay`.

**Cost.** None against 0.5.0.

**Still open, and not tried.** If replay fills the disk with pages before the log has come, no election ends, as in 0.5.0. Such a standby could save no write either. `tests/known_issues/test_open_room.py` shows it.
