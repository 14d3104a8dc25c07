# A mistyped `backup verify --to-name` condemned all incrementals

**Found by** the attack on the repository's fixes.

**How it showed.** `status` reported that an incremental lacked a change. The next backup was full, and expiry counted no incremental.

**Cause.** A failure of the plan was noted against whichever check had come before it.

**Fix.** An unknown name in a repository that misses nothing is an error of the command, and stores nothing. Any other failure of the plan counts as a missing object.

**Test.** `Proof.AMistypedTargetCondemnsNothing`.

**Cost.** None.
