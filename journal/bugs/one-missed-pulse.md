# One missed pulse let a copy claim the repository

**Found by** reading `Presence::beat`, and shown by a test.

**How it showed.** A copy that was brought up by a forced failover claimed the repository at once if its first look met no pulse of the original, as when that was damaged.

**Cause.** "The old primary is gone" rested on one look.

**Fix.** It must also have heard no other primary for three of its own beats.

**Test.** `CopiedShard.ClaimsNothingAfterOneLookThatMissedThePulse`.

**Cost.** After a forced failover, archiving waits those three beats even where the repository has no pulse.
