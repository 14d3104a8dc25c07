# Changed tests, read by someone who had not changed them

Every change to an existing test, fixture or checker from `d552e16` to `b5b637f` was read with one question: does it still catch what it caught?

## Made strict again

| Test | What it had lost | Now |
|---|---|---|
| `Expire.HonoursARunningBackupsLease` (`2b86266`) | It wrote the lease itself, so it passed whatever lease a backup leaves | The backup renews its own just before the expiry |
| `LocksTest.ALockBehindOverlappingLongReaders...` | It checked the patience that a lock notes, and no longer how long a payment waits | `ALockHoldsANewcomerUpForItsPatienceOnly` has the old limit. A stall costs it one try |
| `Mesh.ARelayThatTricklesIsOvertaken` (`5b7b7b8`) | Its relay was four times slower, and could not send the 12 MiB that fail the test | The old speed. It takes 2 s, and the limit is reached after 40 s |
| `test_timeouts_reach_a_client...` (`4e5bbd6`) | Timeouts of 2 s were allowed 90 s | 30 s, as before |
| The torture run (`b1259f2`) | Had it misread the list of settings, it would have dropped all drawn ones in silence. `fault_points` had lost its cache | It checks the list; the cache is back |

## The forgotten page (`d8d328a`)

`test_a_page_that_the_disk_forgot_gets_into_no_complete_backup` demanded that `backup create` fails. But the damaged node may stop serving before it reports that, and the command
then rightly hands the backup to another node. So the test was wrong. Its successor demands that the damaged node completes none, and still restores the newest backup and compares
every row, which also covers pieces that the damaged node stored. It counted lines of the log, though, and would have passed had there been none. It now checks that the
two earlier backups show there, and that another node's count rises.

## As strict as before

| Change | Why |
|---|---|
| `steady_shard`, `heard`, `await_replay`, longer limits for a hang (`4e5bbd6`, `7db459b`, `a50a7fc`, `ecb78e9`) | No such test waits for a silent node to be replaced. A node that never answers still fails `heard` |
| A cancel in place of `statement_timeout` in `test_one_that_fails_midway...` | The same error ends the statement at the same two moments |
| The torture run's deposed primary (`c4e3e39`), the simulation's excuses | More is asked, and less excused |
| A fixed clock (`22159b3`), a horizon for a test's standby (`c012bea`), `redo_time` of a day | They remove a race with background work, and change no assertion |
| The relay tests, and the mesh's further rounds | A feeder that never feeds, or is never asked, still fails them. One that fails only at first would not |
| Leases renewed at a fault point, a copy that looks once for each pulse, S3's silence (`2b86266`) | The same orders of events, without the clock |
| Doubts about an old record, a standby's hold, floors of notes | They follow fixes, and the stricter case has a test of its own |
| Expected failures that were removed or narrowed | Each has a passing successor with the same fault. That of an older disk gained a wait of 6 s, past the five that the manual assumes; without it, three runs took 7 s and passed |

The `mount` fixture still skips where it cannot mount, even under `TIDELINE_REQUIRE_TOOLS`.

## Later changes, up to `9d3c356`

| Change | Verdict |
|---|---|
| `keys_in` passes over a folder that goes; the scripted S3 server closes after a GET (`12d58ef`) | As strict. Any other error, or a missing root, still ends the test |
| Three tests of a single node, and one of a young shard, expect a wait | They follow fixes that put a wait in place of a loss. Each still checks the rows afterwards |
| `test_a_primary_whose_log_reaches_nobody_gives_way` drops large packets on all of the primary's connections | That is what a link does. A fault of only those that standbys open is no longer shown, and is not mended |
| `losses_test.cpp` has another generation, and a sync set | An empty set has a stricter test of its own |

## The tests that were made strict again, read by a third person

| Test | As strict as before it was loosened? | On two crowded cores |
|---|---|---|
| `Mesh.ARelayThatTricklesIsOvertaken` | Yes, the same text. Its wire passes 300 KiB a second at most, so it fails only after 40 s of running | 150 of 150; the slowest took 11 s |
| `Expire.HonoursARunningBackupsLease` | Yes: the lease is again the backup's own, of 40 s | 50 of 50 |
| `LocksTest.ALockHoldsANewcomerUpForItsPatienceOnly` | The same limit, but on a first try. The original timed the second, to show that patience stops doubling; `ALockBehindOverlappingLongReaders...` now reads that from the waiter. One try in twenty is enough, so a bar that is only sometimes too long would pass | 15 of 15, both |
| `test_timeouts_reach_a_client...` | Yes, 30 s | 5 of 5 |
| `test_a_page_that_the_disk_forgot...` | Stricter than its first successor: it cannot pass on an empty log | 5 of 5 |
| The torture run's list of settings | Yes. It depends on no timing | Not run |
