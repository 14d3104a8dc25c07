# A consumer's `origin = none` was ignored

**Found by** reading the manual, which admitted it.

**How it showed.** A consumer that asked only for the shard's own changes also got those that a subscription had written. Two servers that follow each other would send each row back.

**Cause.** Nothing in the log said who had written a transaction.

**Fix.** A subscription begins each transaction with a note, and the decoder leaves those out when asked. The note is a truncation of no table, for which a node of 0.5.0 sends nothing.

Not chosen: each such commit also writes its subscription's progress, but once that is dropped nobody knows its tree. Refusing the option would break subscribers that are safe today.

**Test.** `test_origin_none_leaves_out_what_was_copied_or_applied`.

**Cost.** Two small records of log for each applied commit; not measured. What 0.5.0 applied, or what a node of 0.5.0 sends, is not left out.
