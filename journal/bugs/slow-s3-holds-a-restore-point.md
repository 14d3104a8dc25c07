# A slow S3 holds up `restore-point`

**Found by** the tester of the repository's fixes. **Open.** It is a cost of the fixes for stale copies; 0.3.0 takes about a second.

**How it showed.** At 250 to 300 ms a request the command took 15 to 53 s. Twice it gave up after a minute, although the point was archived. Nothing was lost.

**Cause,** by reading and by comparing builds. The second look makes many requests in series, and nears its limit of 30 s. Since dac5b03 a look that has timed out confirms nothing.
Since d8f8633 counts take turns, and the pulse's count can take the next turn before the look does: with writes 0.8 s slower, 19 to 41 s against 6 to 9.

**Not tried.** Fair turns, and requests side by side. Undoing those two commits would bring back lost log, which is worse.

**Test.** `test_a_restore_point_is_confirmed_on_a_slow_s3` is expected to fail.
