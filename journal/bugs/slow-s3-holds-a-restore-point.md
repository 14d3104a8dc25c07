# A slow S3 holds up `restore-point`

**Found by** the tester of the repository's fixes. It is a cost of the fixes for stale copies; 0.3.0 takes about a second.

**How it showed.** At 250 to 300 ms a request the command took 15 to 53 s. Twice it gave up after a minute, although the point was archived. Nothing was lost.

**Cause,** by reading and by comparing builds. The second look makes many requests in series, and nears its limit of 30 s. Since dac5b03 a look that has timed out confirms nothing.
Since d8f8633 counts take turns, and the pulse's count can take the next turn before the look does: with writes 0.8 s slower, 19 to 41 s against 6 to 9.

At two seconds a request no look ended within its limit at all, so the nodes released no log either.

**Fix.** A look that runs out of time doubles the next one's, up to ten minutes. Once its log is stored, the command waits that long for the look. If that fails too, it says that the point was stored but not confirmed.

**Measured** against a stand-in: 9 to 12 s at 0.3 s a request, with the shorter count that has no heralds. At 2 s it succeeds after 99 s.

**Not tried.** Requests side by side, which would make it faster. Undoing those two commits would bring back lost log, which is worse.

**Test.** `FreshCopy.IsOutdatedByAStoreThatIsTooSlowForTheFirstLooks`. The command's own wait has `Simulation.ConfirmsARestorePointThoughThatTakesMinutes`.
