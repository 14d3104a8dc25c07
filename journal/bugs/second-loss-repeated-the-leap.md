# A second accepted loss leapt to the numbers that the first had given

**Found by** the test of the fixes to storage, before 0.6.0 was released.

**How it showed.** A single node was started twice on the same older folder, without its repository. Both times its first payment got the number 10,001,025.

**Cause.** The second loss gave up [the first leap](accepted-loss-repeated-numbers.md), and leapt as far from the same place.

**Fix.** Sequences leap once more for each timeline between the last in the surviving log and the last that etcd recorded, up to nine. The record does not say which of those began with a loss.

**Test.** `test_a_second_loss_leaps_past_the_leap_that_it_gives_up`.

**Cost.** A wider gap if the surviving log missed failovers. If the first primary after the loss crashes before it leaps, the next one no longer sees those timelines, and leaps once.
