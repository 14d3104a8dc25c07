# A node that resynced "had never discarded anything"

Found by the outside check of space and history. After an accepted loss, a node whose log no longer reached the fork resynced, and its last
payments were in no list. Only a rewind made one.

**Fix.** A resync lists the commits that its log still holds, in brief, and says for how much log it cannot. After a rollback it gives only
the amount, since the catalog would not know those tables.

**Cost.** One more read of the discarded log, and the format `TLDISPRT`.

**Tests.** `Rewind.ResyncListsTheCommitsThatItDiscards`, `Rewind.ResyncSaysHowMuchOfWhatItDiscardsItCannotList`.
