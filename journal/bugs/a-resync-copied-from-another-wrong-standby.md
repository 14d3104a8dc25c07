# A resync copied its pages from another wrong standby

**Found by** the outside check of the operator's tools.

**How it showed.** `compare` named two standbys that 0.5.0 had spoiled. Each `resync` exited 0, and both still gave wrong sums.

**Cause.** A repair took digests and pages from the idlest standby. Whatever spoils one standby may have spoiled the next.

**Fix.** A resync that an operator asks for reads the primary. It turns to the standbys only for what the primary has damaged.
Checking a standby's digests against the primary's would not do, since under load they are of different positions.

**Test.** `Rewind.AResyncThatDoubtsTheStandbysReadsOnlyThePrimary`.

**Cost.** The primary reads all its pages, as it does for `compare`. [Other repairs](a-clone-copied-a-wrong-standby.md) were fixed later.
