# A ceiling of the primary's clock

**The problem.** A primary crashed after ten idle minutes, and the next one's clock was ten minutes behind. A read of a time from before the crash then showed commits from after it.
A standby that ran on has heard the old clock. One that restarted knew only the last commit and the last pulse in the repository, which may be away. [The bug's page](bugs/the-past-after-a-crash-with-a-clock-behind.md) called the rest impossible, since the successor finds the same bytes whether the primary idled or not.
That holds only if an idle primary stores nothing.

## Options

| Where the time is stored | Why not, or why |
|---|---|
| A file on each node that saves writes, told in elections | It needs a stored form, a field in the reports, a rule for a stale disk, and a sync beside the log's |
| etcd | It may be away or go back, and it is on no answer's path |
| The log, only when a client asks for the time | An idle shard would stay still. But an operator who names a time by a watch would not be covered |
| The log, every five seconds | Chosen. It is one entry of the history window's tree, so every election that keeps saved writes keeps it too |

The last was turned down twice before, because an idle shard then archives for ever. That is a small record every five seconds, and only with a `history_window`, which is off by default.

## The rule

The entry stays five to ten seconds ahead of the clock. An answer waits once the clock has passed the last entry that is *saved*, as after a step or a stall.
At first it waited only for a raise that had been logged late. That missed one which was logged in good time and then not saved for five seconds.
A successor refuses the times from its own start up to the entry. With right clocks that would waste up to ten seconds after each failover. So it uses the clock that it heard, or the time of a clean stop, unless the entry was raised after that.

It comes down again once a step back has been noted. Otherwise a clock that was once years ahead would have every later successor refuse all times.

The pulses stay as a witness. An accepted loss can give up the entry with the log, and a primary of 0.6.0 writes none.

**What is left.** A disk that is too full even for clean-up takes no new entry. Reads of the present go on then, and only the pulses cover that time. A read as of a time past the entry is refused.

Two notes of unclear times that began at the same moment used to share a key, so the later replaced the earlier. The key now has both ends.
