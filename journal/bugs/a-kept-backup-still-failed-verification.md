# A kept backup of an abandoned history still failed verification

`TwoRepositories.AKeptBackupOfAnAbandonedHistoryIsCopied` found it. The second repository has only such a backup's own log, and `verify` said that the newest log was missing.

The earlier fix left out the look at that history's chunks, but came after the look at its end. It now leaves out both. The backup's own log is still required, and still replayed.
