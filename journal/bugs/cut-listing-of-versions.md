# A cut listing of versions brought expired objects back

**Found by** the outside check of short answers, on 0.3.0.

**How it showed.** A gateway said that the listing was cut, and gave no marker to go on from. Expiry deleted the delete markers alone.

**Cause.** That was taken for the end.

**Fix.** Markers and versions then stay, and expiry says that the space is not free yet.

**Test.** `S3.KeepsDeleteMarkersWhenAListingOfVersionsIsCut`.

**Cost.** None.
