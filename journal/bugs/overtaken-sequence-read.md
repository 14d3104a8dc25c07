# An overtaken read of a sequence gave 42704

**Found by** the outside check of roles, on 0.3.0: a standby's old transaction read a sequence that had been dropped and freed since.

**Cause.** A sequence is read without a snapshot, so nothing turned the missing tree into the error of an overtaken reader.

**Fix.** On a standby, a missing sequence gives `40001`.

**Test.** `StandbyTest.ASequenceThatCleanUpHasFreedIsTooOldToRead`.

**Cost.** None.
