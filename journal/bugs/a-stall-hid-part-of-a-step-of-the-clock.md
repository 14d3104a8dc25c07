# A stall hid part of a step of the clock

**Found by** reading, after a test of the clock had failed. That failure had another cause: the checkout lacked the library that moves the clock.

**How it showed.** No run has shown it. `tideline.as_of` could answer for a time that the clock had passed twice.

**Cause.** The node reads both clocks in turn, and measured the time between two readings from their insides. That is right for telling a step, but too short for what the step makes unclear, if the thread stalls between the clocks.

**Fix.** The unclear span is measured from the readings' outsides.

**Test.** `test_times_that_the_clock_passed_twice_are_refused_though_no_commit_shows_it` covers the code. No test forces the stall.

**Cost.** None.
