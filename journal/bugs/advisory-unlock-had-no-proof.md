# At REPEATABLE READ, pg_advisory_unlock answered without a proof

**Found by** the outside check of answers, by reading. A unit test then showed it.

**How it could show.** A deposed primary answered `true`, that the lock had been held until then, though its successor could have granted it to another.

**Cause.** Only a grant asked for a confirmation. At `READ COMMITTED` the statement's snapshot did too, but a later statement of `REPEATABLE READ` takes none.

**Fix.** A release that succeeds asks as a grant does.

**Test.** `Leadership.IsConfirmedBeforeAnAdvisoryLockIsSaidToHaveLasted`.

**Cost.** A round trip to a standby after the release.
