# One bad sector left a standby unusable, if the merger met it

Found by the outside check of the tools. The merger wrote the zone's other pages, and the cache closed before their notes were stored. The
survey of the damage excused only pages past the redo pointer, and so counted more than the eight that may be mended.

**Fix.** It also excuses pages with patches, which mend them. One of those that is truly damaged is found when it is next read.

**Cost.** The survey reads the patch files.

**Test.** `RewindWithPatches.PagesThatWereMergedBesideADamagedOneAreNotDamaged`.
