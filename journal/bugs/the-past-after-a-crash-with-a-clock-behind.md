# The past showed later commits after a crash, with a clock that was behind

- **Found by** reading [the fix for steps of the clock](past-missed-a-step-of-the-clock.md).
- **How it showed.** A node crashed, and started with its clock ten minutes behind. A time between its last commit and the crash then showed a later payment.
- **Cause.** Only the times up to the last commit counted as passed twice. A standby that ran on knows the old primary's clock, but one that restarted does not.
- **Fix.** Such a node reads the last pulse in the repository, which 0.5.0 writes too. If its clock is behind that pulse or the last commit, times are refused until the pulse would have counted as stopped.
- **Not chosen.** Logging the time while idle, which would archive for ever. Refusing that margin after every crash, though most clocks are right.
- **Test.** `test_times_that_the_clock_passes_again_after_a_crash_are_refused`.
- **Cost.** After such a start, reads of the past wait for the repository, for up to a second. With a clock that is behind, three more intervals of the pulse are refused.

## A repository that came back after the nodes

- **Found by** the outside check of this fix.
- **How it showed.** All nodes crashed, and started with their clocks behind while the repository was still away, as after a power cut. The past showed a later payment, also once the repository was back.
- **Cause.** The pulse was asked for once, for a second, and a failure counted as no pulse.
- **Fix.** A task of its own goes on asking. Its answer is noted like a step of the clock.
- **Not chosen.** Refusing recent times meanwhile. Every restart beside an absent repository would then end reads of the past, though most clocks are right.
- **Test.** `test_so_they_are_once_a_repository_is_back_that_was_away_at_the_start`.
- **Cost.** One read of the pulses twice a second until the repository answers.

## What was left

[A ceiling of the clock](../clock-ceiling.md) has since closed all of this. The proof below forgets that the primary can store something before it is needed.

Pulses fail while the repository is away. In run A the primary crashes at its last pulse. In run B it idles for ten more minutes first, and the next one's clock is ten minutes behind.
The successor, which was down meanwhile, finds the same bytes and the same time in both. So it cannot refuse those minutes in B alone. The same holds for the seconds since the last pulse.
`test_the_past_lacks_later_commits_though_the_clock_goes_back_in_a_crash` showed it.

**Second reading: it holds for a successor on another machine, which was down meanwhile,** if etcd is away too or is told no time. It does not cover these, which are open by choice:

| Case | What could tell the runs apart |
|---|---|
| The crashed node itself leads again, as in that test | It could write the time to its own disk while it is idle |
| The new primary has yet to read the repository | It knows that, and could refuse |
| It is replaced before then by a standby that ran on | That one trusts the clock that it heard, and could read the pulses too |

The last was seen once, and has no test of its own.

**Two designs for a node that leads again.** They were worked out against the code, and neither was built.

| Design | Why not |
|---|---|
| Keep both clocks in the machine's memory, as a single node keeps its position | That would pass the test, which only kills the process. But a clock mostly goes back in a reboot, which empties that memory |
| Write the time to a file in the data folder twice a second | It needs a new stored form, and a sync each time on the disk that commits wait for. A full or hung disk would leave it stale, as an absent repository leaves the pulse. A clock that is behind by less than the outage and that interval would still pass |
