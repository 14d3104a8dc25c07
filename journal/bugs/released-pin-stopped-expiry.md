# A released pin stopped all expiry

**Found by** the outside check of backups.

**How it showed.** `second_repo` was changed to a place that was away. `backup unpin` then only hid the pin.

**Cause.** A released pin for a former second held everything, since the release might be older than the change.

**Fix.** The pin also names the place that is awaited, and a release counts for that place. An older release is undone once, so that the pin shows. Honouring every release was the first idea, but an old one would again cost a [promoted second its monthly backups](promoted-second-lost-monthly-backups.md).

**Test.** `TwoRepositories.APinThatWaitsForANewOtherShowsAndCanBeReleased` and `test_unpin_frees_the_first_while_a_new_second_is_away`.

**Cost.** None.
