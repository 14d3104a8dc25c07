# A test's fault action ran on after the test had ended

**Found by** CI, which refused 8aadcaf: `replication_test` failed under AddressSanitizer. Its output was cut before the failure, so which test failed there is inferred.

**How it showed.** On a busy machine, with the test's files in memory, 14 of about 85 runs of that program ended in `stack-use-after-scope`, all in `Stream.TheInheritedTailIsSavedOnlyBehindTheNewTimelinesFirstRecord`. Nothing else failed. 22 runs on a crowded disk all passed, which hid it at first.

**Cause.** `ArmedFault`'s destructor took the action off the list, but did not wait for a call that had begun. A sender's thread was still inside the action when the test's `Watermark` went out of scope. Any of some 150 uses whose action refers to a local had the same race. The product was not at fault.

**Fix.** The destructor waits for calls under way. No test changed.

**Test.** `ArmedFault.OutlivesAnActionThatIsUnderWay` fails without the fix. With it the stream's test passed 300 runs in a row.

**Cost.** None while nothing is armed.

**Wrong guesses.** A race in the new test of incarnations, and the relays' timing.
