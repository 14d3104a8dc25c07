# A start on a full disk dropped the digests of page versions

**Found by** a lead of the check of suspected losses.

**Cause.** If the files of versions could not get their space at a start, for whatever error, the node erased all digests from the control file and ran without them. A page that was lost with its version, even before that start, then passed for current.

**Fix.** That mode is gone. The pages do not open until there is room, and the node keeps trying.

**Test.** `LostVersionsOfANode.AreNoticedAfterAStartOnAFullDisk`.

**Cost.** Such a node waits until someone frees about 128 KiB. Those files have their space except at a first start, or when a power cut took their growth back.

**The other two leads** were no bugs in this code. A backup that is kept by hand has a second mark, and expiry chooses monthly ones by their dates and writes a lost mark again
(`LongKeep.AMonthlyOneOutlivesTheLossOfItsMark`). An unreadable notice [counts as open](unreadable-counted-as-absent.md#an-unreadable-notice).

**What is left, and has no fix.** In run A, under a release without digests, a page is never changed. In run B it is, the disk loses that write and its version, and the log is deleted in both. The page and all that the folder says of it are equal,
so only another node's copy or a restore tells them apart.
