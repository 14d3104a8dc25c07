# Dead values of 2 to 4 KiB filled the disk for good

**Found by** the outside check of large values.

**How it showed.** Updates alone ended in a lasting `53100`, with a third of `log/` dead. The error blamed "the oldest 0 MiB of log".

**Cause.** A census gives only the ends of records, so each counted as 8,704 bytes. A file of 3,000-byte records seemed to free nothing until 68% of
it was dead.

**Fix.** While the disk is short, the collector reads 16 needed records of each file for their sizes. The gaps between ends would need no reads, but
show nothing when every other record is dead. The error now says when no log is held.

**Test.** `test_deleting_every_other_value_makes_room`.

**Cost.** On a short disk, up to 16,384 small reads in a round. A census takes 136 bytes for each file.
