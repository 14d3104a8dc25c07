# An expiry that S3 denied was not reported

**Found by** the outside check of stores, on 0.3.0.

**How it showed.** With a key that may not delete, `status` had no problem while backups piled up.

**Cause.** The schedule only logged its failures.

**Fix.** `status` names a denied expiry at once, and any other failure at the seventh in a row.

**Test.** `test_status_says_that_the_bucket_denies_expiry`.

**Cost.** None.
