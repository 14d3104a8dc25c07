# Shelving read the header of a page that was being loaded

**Found by** ThreadSanitizer, in one of three whole runs, in `Shelving.HidesNoPageFromCheckpointsCopiesOrComparisons`.

**Cause.** The checkpointer sees a dirty frame and then pins it. In between, the frame can be cleaned and given to another page.
Shelving latched it, found it clean and left it alone, but releasing a latch reads the page's position, while the load wrote there.
That value only bounds the task's next wait for replay, so nothing wrong was stored.

**Fix.** A clean frame is not latched.

**Test.** That one, under ThreadSanitizer. It meets the race only now and then.

**Cost.** None.
