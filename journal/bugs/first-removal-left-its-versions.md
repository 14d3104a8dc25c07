# A killed expiry left the versions of its first removal

**Found by** reading the code.

**How it showed.** In a bucket with versions, those objects were hidden but stayed for good.

**Cause.** A process learns that the bucket has versions from its first removal. Only later ones delete the versions before they hide anything.

**Fix.** Expiry first removes a key that does not exist. Listing versions first was the other way, but not every server can.

**Test.** `TwoRepositories.AnExpiryThatIsCutShortLeavesNoVersionBehind`.

**Cost.** One request for each expiry, or three with versions.
