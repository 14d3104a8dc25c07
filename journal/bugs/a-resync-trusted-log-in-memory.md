# A resync missed damage to log that was still in memory

**Found by** the simulation, as seed 15 of its runs on demand, on a build whose new message had changed every seed's course.

**How it showed.** One sector of a standby's log was damaged, and the node was resynced. That succeeded, but `compare` later found a damaged page on it.

**Cause.** The page was a large value, which its log record stands for. The resync read that record, and the log that it checks, from the ring in memory, where both were sound.
So it kept the damaged file. Only the last `log_buffer` of log could hide damage in this way, and no answer was wrong.

**Wrong guess.** That it had to do with the restore on demand. A trace of that page in the debugger showed the resync read it whole, at a position inside the damaged sector.

**Fix.** A resync first has the log forget what is flushed, so both checks read the disk.

**Test.** `test_it_mends_a_value_whose_record_is_still_in_memory`.

**Cost.** A resync reads up to `log_buffer` more from its disk.
