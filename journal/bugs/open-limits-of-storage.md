# Two limits of storage that stay open

**A full standby behind much unsaved log.** Another program fills every standby's disk while the primary holds more unsaved log than a quarter of their reserve, and the primary restarts. No standby can
flush the new timeline's start, so nobody leads until there is room. Writes must wait for that room in any case; what is lost is reading.
`test_a_primary_returns_beside_a_full_standby_and_much_unsaved_log` shows it. Three ways out were weighed:

- *Elect a standby without that tail.* Only the standbys' own word says that the tail is unsaved, and one that has restarted may have lost log. That would trade a stop for a loss.
- *Bound the unsaved tail.* That helps only while the other program leaves as much room.
- *Have a starved primary note durably that it saves nothing more, and cut its tail there.* That is a new way to cut log, on the word of one disk, and needs a rewind from a standby if pages were written past it. It would gain only reads.

**A standby's memory.** With 64 MiB of cache and 8 MiB of `log_buffer`, a standby that also archived took 306 MiB after a bulk load. All but 25 MiB were mapped buffers: the window for log that comes out of order (64 MiB),
the cache, and some 30 of 2 to 13 MiB, for read-ahead, replay and the archive's chunks. By the code their number and sizes are fixed, so this is no leak, but no setting counts them. Smaller ones would cost speed, which was not measured.
Taking them out of `cache_size` would cost the default cache two fifths, and cannot work for a small one. Not changed.
