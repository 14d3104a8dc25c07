# A released pin came back, or let a bare mount point become the second repository

**Found by** the outside check of backups.

**How it showed.** While the second was full, `backup unpin` was undone within seconds. While it was unmounted, the next primary began a new second in the empty mount point.

**Cause.** A missing pin meant "released", "never begun" and "to be placed again" alike.

**Fix.** A release moves the pin to the highest position, where it holds nothing and still names the other repository. It comes back only once that has caught up.

**Test.** `TwoRepositories.AReleasedPinComesBackOnlyOnceTheOtherHasCaughtUp` and `AnEmptyPlaceIsNotBegunAgainAfterItsPinIsReleased`.

**Cost.** A repository that refuses even this small object after the pin is removed keeps no trace, as before.
