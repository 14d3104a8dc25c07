# Shelving read the header of a page that was being loaded

**Found by** ThreadSanitizer, in one of three whole runs, in `Shelving.HidesNoPageFromCheckpointsCopiesOrComparisons`.

**Cause.** The checkpointer sees a dirty frame and then pins it. In between, the frame can be cleaned and given to another page.
Shelving latched it, found it clean and left it alone, but releasing a latch reads the page's position, while the load wrote there.
That value only bounds the task's next wait for replay, so nothing wrong was stored.

**Fix.** Releasing a latch reads the position only of a page that is loaded. The first fix, to latch no clean frame, was right for shelving, but
`check_on_disk` latched such frames too.

**Test.** `PageCache.ALatchReadsNothingOfAPageThatIsBeingLoaded`.

**Cost.** None.
