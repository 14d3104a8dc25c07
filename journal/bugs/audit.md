# Found by the audit

The [audit](../../tests/audit/README.md) was written from the manual, without reading the engine or the
torture run. The engine was read only to explain a failure.

## Two waits ignored `statement_timeout`

The manual says that an answer waits until what it shows is saved, and that this wait can time out. A test
of that sentence killed both standbys and retried an unsaved insert. The retry hung for ten minutes, until
the shard was stopped: reporting an error cleared the statement's limits, so the duplicate-key error waited
without any. It now gets a new `statement_timeout`.

Reading that code showed the same fault in a primary's reads, which waited for a standby's confirmation
with no deadline and ignored a cancel. They now ask again at growing intervals, and check in between.
Neither fault gave a wrong answer.

Test: `test_an_answer_that_cannot_be_saved_or_confirmed_times_out`.

## The manual's advice for psycopg did not survive a dead node

With seed 9103, one connection to a shard with a full log and a dead `n1` failed with "server closed the
connection unexpectedly". The first guess, a race in accepting connections, was wrong: the error belonged
to the first host of the list, where nothing listened. It was reproduced without Tideline, with a socket
that refuses late. psycopg 3.1.7 polls libpq before the TCP connection is made, so libpq takes it as made,
and then does not try the next host. On loopback a refusal is nearly always instant, which hid this; across
a network it never is. The manual, its Python example and the tests' harness now try each host in turn.

## A standby's query can be too old after seconds

The manual said that a standby's query fails with `40001` only after ten minutes or 16 GiB of log. On
separate machines, under partitions and a slow network, ten of about 66,000 snapshots or payments met that
error; the one whose text was recorded was a standby's "snapshot too old". A primary forgets the queries of
a standby that it has not heard from. The error is safe, so the manual was corrected.

## A scan could fall behind the updates for good

Seed 20417, with `--clients 64`, failed because no payment was saved for 97 s. Nothing was lost or wrong.
Whole-table reads took 20 to 100 s on every node, and the payments resumed as the primary's read ended. The
likely link is the audit's `DROP INDEX`, which queued behind a reader, and writers behind it. Both were reproduced
apart, and [both are fixed](../old-snapshots.md). Runs of 600 s with 64 clients, on 8-core virtual machines:

| Engine | Seed | Faults | Result |
|---|--:|--:|---|
| 45dc2b4 | 20417 | 12 | Failed: writes did not resume |
| With the fixes to scans and locks | 20417 | 17 | Failed: a restart under load cancelled two statements with `57014`, which no client retries. They now get `57P01` |
| 8af5f7d | 20417, 52290 | 71, 46 | Both failed: the disk filled. Clean-up had fallen behind, and no primary lasted long enough to finish a round of it. One node held 3.6 GB of pages, where 0.4 GB now suffice |
| b7d3802 | 20417, 52290 | 146, 162 | Both passed, with 14 million transactions, 248 changes of primary and 209 restores |

## A run was seen stuck in `lose_repository`

Its machine was lost before anyone looked, with the seed and the output, so the cause cannot be proved. Eleven runs on
the same engine (88d0a6b) lost the repository 228 times, with 64 clients or `--peak`. Nothing hung: the longest such
fault took 25 s. Four things can look like that report.

| What | Seen | At fault |
|---|---|---|
| The fault waited for ever for the audit's own restore, and printed nothing | When forced; see below | The audit. Every step now has a limit |
| The repository went just after a backup ended. `backup create --json` then gives only `id` and `state`, and the audit died on the missing `kind`. It reported `stuck or failed` | Twice, in runs of that fault alone | The audit. It now reads the rest from `backup list` |
| Nothing was printed between the last fault's name and the verdict, up to a minute later | Once with seed 20417 and 64 clients, whose last fault was this one. The run passed | The audit. It now says when the faults are over |
| The engine made a new repository in the absent one's place, so the fault could not put that back | In no run. Found by reading, and then shown by tests | The engine; see below |

### The wait without a limit

`lose_repository` is the only fault that takes a lock. The thread that takes backups holds it while it expires, restores and
reads the restored copy. Neither the lock nor those queries had a limit, so a slow or silent copy showed as a stall in this fault.

Each suspect was forced on 88d0a6b, with its audit unchanged.

| Forced | Result |
|---|---|
| The restored copy is frozen while it is read | **Hung.** The last line was `lose_repository`. After 233 s the fault still waited for the lock, while the shard took writes |
| The log fills while the repository is away, so the fault's own query, also without a limit, runs | Passed; the log was full in five of eight faults |
| The disk fills as the repository goes | No hang. etcd died and restores were refused; `status --wait` gave up after its 90 s |
| The disk fills while the copy is read | The read ended. The run was stopped after 60 s, inside that same bounded wait |
| The repository goes during a pause at one of 20 fault points in archiving, backup, checkpoint, storing, expiry or verify. The primary is then left alone, killed or stopped, and the repository comes back | No hang in 60 cases; the longest command took 11 s. In six, `backup verify` made the absent folder anew to store its report, which the audit does not run during faults. On 8076761 all 60 passed |

Reading the archiver, backups, the schedule, expiry, admin calls and shutdown found no cycle of waits. Their waits have a deadline
or hear a stop. Three have no deadline, and show what they wait for: `cluster up`, `backup create` while its node answers, and
a local command behind another's lock. The audit gives any command 180 s.

So it is proven that the audit could hang in this fault, silently and for good. That the lost run did so is only consistent with
the report: nothing is known that would have silenced its copy, and a slow restore would have looked the same for a while.

Now a step that lasts says each minute where it is. At its limit the run fails, with the stacks of the audit and of every node.
With the same frozen copy, it named the lock after 60 s, and then the query and the stopped process.
Test: `test_a_fault_that_waits_for_a_hung_archivist_is_reported_with_evidence`.

## An unmounted repository could be begun anew

Log that was archived into the bare mount point counted as safe, and would have been missing from the real archive.
There were two ways.

- Connecting read the repository's identity, and then made its `incoming/` folder with any missing parents. If the disk went
  in between, later uploads succeeded. A process's first use of the key, 100,000 rounds of PBKDF2, lies in that gap. Now only
  creating a repository makes its folder. Test: `FolderStore.WritesNothingWhereARepositoryHasJustBeen`.
- A primary took its shard for a new one if its log began where a timeline did. That is true of a restored shard, but also of
  an idle one that fails over to a node just resynced. Now only the first primary, or one with the log from zero, may create, and
  only if it has never heard of an archive.
  Test: `test_a_primary_whose_log_begins_with_its_timeline_makes_no_repository_while_that_is_away`.

The price: if a restored shard's first primary is lost before it has made the repository, `status` asks for `backup init`.

## A backup from a named standby could end before the command began

With seed 20417 and 64 clients, `backup create --from n4` began 0.2 s after the primary died, while etcd was away. The backup
was consistent, but its end mark lacked the last acknowledged payments. Only a backup without `--from` was told the saved
position that it must cover. Now each is, so each needs a primary.

Test: `test_a_backup_from_a_lagging_standby_covers_what_was_saved_when_it_began`.

## The manual, read again

Fourteen new tests, most in `test_operator.py`, cover sentences that nothing checked. With a walk through the manual on separate
machines, they found one flaw in the program: `backup verify --sql` could not read a pipe, and now can. The manual lacked four facts:

- `init` must reach the repository.
- Half of an S3 key is not completed from the environment.
- A switchover gives up on a standby that stays behind. It was refused so once, over a slow link.
- A change of primary can fail a standby's query with `40001`. All five such errors at peak came in faults that replace the primary.

## The last runs

All ran on e231229 with four standbys, and all passed. Rewinds are those that polling `status` saw, so they are a lower bound.

| Where | Seed | Load | Seconds | Transactions | Faults | Changes of primary | Rewinds (copying pages) | Restores |
|---|--:|---|--:|--:|--:|--:|--:|--:|
| 8 cores | 86001 | 32 clients | 600 | 4,402,908 | 136 | 102 | 23 (14) | 66 |
| 8 cores | 86002 | 64 clients | 600 | 4,032,396 | 115 | 98 | 23 (10) | 66 |
| 8 cores | 86003 | 64 clients, scheduled backups | 600 | 4,794,632 | 107 | 74 | 18 (8) | 65 |
| 32 cores | 86101 | 39,926 receipts a second | 100 | 4,059,713 | 11 | 10 | 2 (0) | 10 |
| 32 cores | 86102 | 39,973 receipts a second | 90 | 3,413,390 | 10 | 5 | 0 | 12 |
| Six machines | 86201 | 6,513 receipts and 1,910 transfers a second | 400 | 2,174,934 | 44 | 18 | 9 (0) | 31 |
| Six machines | 86202 | 6,108 receipts and 990 transfers a second | 400 | 2,048,802 | 45 | 21 | 11 (3) | 33 |
| Total | | | 2,790 | 24,926,775 | 468 | 328 | 86 (35) | 283 |

Rates are medians of the seconds in which the load was connected.

- **8 cores:** virtual machines, with every fault and tiny caches. They lost the repository 20 times, and nothing stalled.
- **32 cores:** `--peak 40000` on a memory file system. Between them the two had every fault but `fill_log`.
  With large caches no rewind had a page to copy.
- **Six machines:** virtual ones of eight cores; five nodes with TLS and scheduled backups, and caches of 4 GiB and 256 MiB. The
  sixth ran the clients and an encrypted repository in MinIO. The load was flat out. Both shards got one schedule of faults at the
  same time, aimed at different nodes: 13 power losses of one node or all, 17 partitions, nine of them one-way, four frozen primaries,
  four killed ahead of their standbys, three emptied disks and a frozen repository twice. Of four switchovers each, one and two were
  carried out and count as faults.

On 74764e0, eight runs passed with 34,950,414 transactions and 533 faults. Three more passed on 1f9f749 and ee76069.

These runs failed on the way to 74764e0. Nineteen others passed; in one, the repository filled, and writes were refused for 50 s.

| Engine | Seed | Where | Why it failed |
|---|--:|---|---|
| 88d0a6b | 20417 | 8 cores | The backup from a named standby, above. Two more runs of that seed passed |
| 88d0a6b | 71003, 71005 | 8 cores | The audit's missing `kind`, above. Both passed after the fixes |
| 88d0a6b | 71006, 71016 | 8 cores, `--peak 40000` | The disk of 24 GB filled, and a restore was rightly refused |
| 88d0a6b | 71101 | Seven machines | `backup verify` could not read 19 GB over that link in the 180 s that a command gets. The repository moved to the clients' machine |
| 7ff105a | 71101 | Six machines | The audit restored a scheduled backup that was older than its own tables; it now passes over those. A probe of its stacks then crashed it. The next run passed |
