# Clocks that were over a week behind gave a wrong restore

**How it showed.** The primary's clock fell eight days back. On a machine that was as wrong, `--to-time` restored commits that were made after the time.

**Cause.** A step back of over a week was taken to have put a clock right, so that one leap into the future would not end `--to-time` until then.

**First fix, which was wrong.** 0.4.0 asked more witnesses: the restoring machine's clock, the store's, and the earlier log, whose word expiry then had to keep. But if all clocks are as wrong, and the log has no time from the
first half of the span, every object and every clock is just as after a clock that was put right. No witness can tell these apart, so any excuse is a guess.

**Fix.** No step is excused, and the witnesses are deleted. The refusal searches the log once from its beginning and once from the step, and gives both positions for `--to-lsn`. Whoever restores knows which clock was right.

**A wrong guess on the way.** The step was first placed at the first record well before the time that it left. In a chunk that also holds the leap ahead, that is the leap itself. It is where the times last go back.

**Cost.** After a clock has been far ahead, each restore to a time takes two commands until that time has passed.

**Tests.** `GrossStep.*`, `test_clock_steps.py`.
