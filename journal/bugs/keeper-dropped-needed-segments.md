# The log dropped the segments that a flush was waiting for

**Found by** two stuck runs of the checks of 0.5.0, and by reading.

**How it showed.** A thread stayed in `LogKeeper::cover`.

**Cause.** That adds segments for a whole batch while `flushed` stands still. `prepare` measured what is spare from `flushed`, and dropped them again.

**Fix.** No segment before the end that `cover` was asked for is spare.

**Test.** `Keeper.DropsNoSegmentThatAFlushIsAboutToWrite`. It shows the dropping; the stuck runs were not repeated.

**Cost.** None.
