# An interrupted expiry left old versions in a bucket for good

**Found by** the outside check of the operator's tools.

**How it showed.** Expired pages stayed in a versioned bucket, and no later expiry said so.

**Cause.** Objects were hidden before their versions were deleted, and expiry lists only what is visible.

**Fix.** Once one removal has shown that versions can be deleted, later ones delete them directly.

**Test.** `S3.ARemovalThatIsCutShortHidesNoVersionFromTheNext`.

**Cost.** A process's first removal can still be left so. In an expiry that takes a backup, that is a small object without pages.
