# One passing answer of S3 failed a backup, or a whole turn

**Found by** the outside check of backups, and the outside check of the operator's tools.

**How it showed.** `TemporaryRedirect` or `TokenRefreshRequired` failed a backup for good. Some seconds of refused credentials left that night without one.

**Cause.** Both answers counted as wrong settings. The schedule spent its other attempts within milliseconds.

**Fix.** The first is tried again, and the second counts as lapsed credentials. After a failure, the schedule waits until the repository lets it in.

**Test.** `S3.RetriesATemporaryRedirect`, `S3.TakesATokenThatMustBeRefreshedForAMatterOfCredentials` and `Schedule.SpendsNoAttemptWhileItsCredentialsAreRefused`.

**Cost.** None.
