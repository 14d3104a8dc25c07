# A barred node held payments back

A far, barred node's link carried five sixths of the log. Flow control slowed the primary to that rate, and the median payment went from 0.6 ms to 4.5 s.
Flow control is there so that a failover is quick, and no failover waits for a barred node. It was left out as a successor, but still counted as "every other standby".
Now it is excused, and after `node unbar` counts again once it has caught up. At 1,300 payments a second over that link, the median of each five seconds was 1.6 to 5.1 ms, on a crowded machine.

The siblings all had one cause: work goes to the standby that no commit waits for, and a barred one always is that.

| Work | Now |
|---|---|
| Archiving | Only after the primary has failed at it too. A high burden alone would still have put it before the primary; leaving it out would stop the archive when it alone reaches the repository |
| Backups, and shares of them | Only with `--from` |
| Scheduled verification | After the other standbys |
| Relaying a share in the mesh | Never. This was found by reading, and its cost was not measured |
