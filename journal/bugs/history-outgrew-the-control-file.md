# The history outgrew the control file

Found by the outside check of space and history. At about 38,700 timelines a slot of 512 KiB was full, and no election could succeed.

**Fix.** A slot now continues in further pieces, which alternate with those of the other slot. The file grows before the write that needs it.
Dropping old timelines was rejected: forks and restores compare whole histories.

**Cost.** Each update still writes the whole history, twice. The next bound is a peer's message of 64 MiB, at some four million timelines.

**Test.** `Control.GrowsWithItsHistory`.
