# Expiry made a clock that had fallen behind pass for one that was put right

**Found by** a reading of [an earlier fix](two-clocks-a-week-behind.md).

**How it showed.** In a test, every clock went back a month. `--to-time` was refused, since earlier commits bore the later time out. Once they had expired, it restored commits from after the target.

**Fix in 0.4.0.** Before it removed log, expiry stored that verdict as a landmark of its own. It went with the step, once the log had passed the time that the clock left.

**Since deleted.** The archive may lack those commits at the step already, and then no program can tell. [No step is excused any more](two-clocks-a-week-behind.md).
