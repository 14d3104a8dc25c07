# A drain that stalled ended no statement

**Found by** running the tests of the server with a thread held for 2.5 s at random readings of the clock.

**How it showed.** `ServerTest.AStatementThatADrainCutsShortIsToldToConnectAgain` failed: its statement ran on. In a switchover, such clients would have lost their connections without `57P01`.

**Cause.** Past its deadline, a drain cancels statements for 500 ms by the clock. A stall before the first round used all that up.

**Fix.** It counts rounds.

**Test.** That test, under those stalls. No test of the project can place the stall.

**Cost.** On a crowded machine the grace is longer.
