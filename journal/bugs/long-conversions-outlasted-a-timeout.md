# `to_timestamp` and `to_jsonb` outlasted a timeout

**Found by** a reading of the manual against the promises.

**How it showed.** A call on several megabytes went on for seconds after its statement's timeout.

**Cause.** Neither the loop that reads a time by its pattern nor the one that puts JSON in its normal form looked for a cancel.
The second copies an object once for each level around it whose keys are out of order.

**Fix.** Both look for one now and then.

**Test.** `LongCallTest.LooksForInterrupts` counts the looks.

**Cost.** None known.

A cast to `jsonb` and the last step of `jsonb_agg` had no session to ask, and at first still ran to their end. They now ask through the context that every conversion has. `LongCallTest.*` covers both.
