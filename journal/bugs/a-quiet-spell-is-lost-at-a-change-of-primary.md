# The history window loses the quiet time before a change of primary (open)

- **Found by** the outside check of the clients.
- **How it shows.** Nothing commits for some seconds, and a standby deletes log meanwhile. Once that node leads, every moment since the last commit gives `22023`, and `status` says that the history begins at the change.
- **Cause.** Only the primary [holds the log of the open stretch](history-window-had-holes.md). Its successor cannot see that no commit lies in the part that it lacks, so it forgets the stretch.
- **Not tried.** Reading that part from the archive, as after a rollback: a repository that hangs would then hold up reads of the past after a failover. Or having standbys hold that log too.
- **Test.** `test_the_quiet_time_before_a_switchover_stays_readable` is expected to fail.
