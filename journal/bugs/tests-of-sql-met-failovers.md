# Tests of SQL and clients depended on the clock

**Found by** looking for why `test_an_open_transaction_loses_access_that_is_taken_away` had failed once, with no log left.

No hole in rights was found. A statement takes its rights from the newest catalog, whose version rises before the commit is acknowledged, and no plan outlives a change of it.
The test passed 36 runs of its six cases, six copies at a time on one core. But when its primary is held for 2.5 s, the shard rightly fails over and the test fails. That is a shown way to fail, and only the likely cause.

| Test | Depended on | Now |
|---|---|---|
| Those of SQL, rights, drivers and dumps on three nodes | No node being silent for a second | `steady_shard`, whose `failover_timeout` is 30 s. A crash still moves the role at once |
| `await_replay` | The primary answering `status` within 2 s; otherwise its goal was too low | It takes the goal from a status in which every node answers |
| `test_only_the_true_primary_grants_a_lock` | No failover before its own | The shard is paused until the primary is frozen |
| `test_a_primary_without_standbys_answers_no_question_about_the_data` | Its set-up ending within the timeout of 500 ms | The timeout is set afterwards |
| `test_timeouts_reach_a_client_that_neither_reads_nor_writes` | The same, within 2 s | The timeout comes with the statement that stalls |
| `test_access_that_was_taken_away_stays_away...` | A standby confirming a refused login within 2 s | It asks again until there is a verdict |
| `test_one_that_fails_midway_leaves_every_row` | The log being saved within `statement_timeout`, for which the error waits | It cancels the statement |
| `test_a_token_is_changed_without_a_restart...` | n2 reading the token before the test emptied it | It waits for n2 |
| Those that run `psql` or `pgbench` | A thousand commits in a row within 90 s, which failed once at a load of 500 | Five times as long counts as a hang |
| `test_a_token_is_changed...`, `test_no_command_gives_up_a_saved_write...` | Each node answering a command within 2 s | `heard` runs the command again |
| `test_a_target_that_is_unclear_or_out_of_reach...` | The next second not having come | It may be restored only once it has come; an hour ahead is refused |
| `Backlog.HoldsBackOnlyThose...` | Two calls within a second | It measures that second |
