# `compare` named sound pages after a write that a full disk cut short

Suspected in a review, and reproduced with a fault point. The pages of that batch were on disk, and their notes were not made.

**Fix.** Such frames must be written again whole, and the files' copy of a frame that is to be replaced whole is not judged. **Cost:** none.

**Test.** `LostWrite.IsNotSuspectedOfABatchThatAFullDiskCutShort`.
