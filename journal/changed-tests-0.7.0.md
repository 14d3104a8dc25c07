# Tests that changed between 0.6.0 and 0.7.0

A language model that wrote none of them read each change to an existing test, to CI and to the promises, and asked whether it is as strict as before.
The verdicts are model-read. No person has checked them, and only those that say so were tried by a run.

## Tests

| Test | Change | Verdict |
|---|---|---|
| The torture run's restores, and some in cluster tests | `--without-other-repository` | As strict. The flag only turns a new refusal into the old warning, and a readable repository is still asked. Cluster tests meet the refusal |
| The audit, the witness and the check from a record | None | As strict. Their runs stay on a disk |
| `rivals.pml` | Newcomers, zones, single nodes, and a repository that is mostly away | Stricter: every old world must still hold, with fewer witnesses. The new worlds assume that a removed node stays off. The tests search `THREE_GROW` only without a safeguard. With it, one run of 82 s held |
| The simulator's forgotten newcomer, and the tests with `add_behind_the_standbys_backs` | `node replace`, since `node add` now refuses | As strict. The replaced node runs on, and 6 of the 24 seeds were seen to reach that state |
| The simulator's rollbacks | One more fault point | Stricter |
| `test_a_forgotten_newcomer_stops_an_election_*` | Passes, but stops the replaced node first | **The bug is narrowed, and not gone.** The old case is back as an expected failure |
| `test_a_young_shard_that_restarts_without_its_repository_*` | Reboots | **Was weaker, and is mended.** A node that only crashed now leads at once, and nothing checked that it begins no other repository |
| `ATinyShareOfFrames.AdmitsFewerWriters` | A cause in place of a message | **Was weaker, and is mended.** A cache without frames gives the same cause |
| `test_values_of_0_4_0_give_their_pages_back_*` | A sample | **Was weaker, and is mended.** It looks at the primary's file again, and requires that the holes are new |
| The other tests that start from a sample | 0.4.0 or 0.5.0 no longer runs | As strict. Each recipe is the old set-up, and each sample's record has the form of the release that its test names. Nothing notices a recipe that has changed since its sample |
| Four tests of streams, `recover-etcd`, findings and the last copy beside 0.5.0 | Deleted | **Back beside 0.6.0**, in `test_beside_the_last_release.py`. They are about any upgrade. Only the refusal of `resync` is left out, which guarded a bug of 0.5.0 |
| The other tests that ran 0.2.1, 0.4.0 or 0.5.0 beside this release, and `release_gate_test.cpp` | Deleted | Rightly gone. So are eight expected failures, whose bugs were not fixed but are out of support |
| `PastPages.ComeFromARepositoryWithoutFrames*` | Deleted | Replaced in `test_stored.py`, by real repositories of those releases |
| `test_etcd_moves_out_of_*`, `test_the_data_of_a_running_etcd_*` | The test itself puts the files where 0.5.0 did | As strict, but for the lock, which is now this release's |
| `test_lost_numbers.py`, `test_returning_numbers.py` | A namesake goes beyond the leap, since `setval` now waits | Same assertions. No process test has one sequence that goes beyond its leap in the lost log of 0.6.0. One file is now awaited, since it stays until its numbers are saved |
| `test_the_dead_standby_of_two_machines_is_replaced` | `node replace` waits, where it refused | As strict: it asserts that nothing is saved on one disk meanwhile |
| `test_a_rollback_finds_the_numbers_*`, `test_two_repositories_with_one_url_*`, `test_a_refused_restore_takes_no_room`, `Machines.start_all` | A refusal or a right answer, where a warning or a second try would do | Stricter |
| Five expected failures: a confirmation lost in a crash, a single node's lost disk, `pg_locks`, a term in each arm of `OR`, and sets that PostgreSQL folds away | Now pass by asserting what the program does | **Not fixed.** The manual now calls them behaviour |
| The other expected failures that now pass | Moved | As strict. Two tests of fences kept the 8 and 10 s of their expected failure, which a slow machine could miss. They now wait as long as any test, and still fail on 0.6.0 |
| The older folders of `test_last_writes.py` and its kin | Copied once the repository is away | As strict. The archive can no longer show the loss by chance, so the witness under test must |
| Two restores in `test_room_to_rejoin.py` | Their set-up asks for its restore point until the small disk has room | As strict. The inserts before it already did |
| `test_a_crash_is_logged_*` | The signal goes to the main thread, since another got it once | The assertion is the same |
| `LocalShard.node` | Asks again while a running node is silent | **Slightly weaker, and kept.** A node that misses the 2 s of `status` no longer fails a test by chance, or at all. No test was about that, and the fault runs judge by their own probes |

## Tests that changed with sites, bequests and the faster rejoin

| Test | Change | Verdict |
|---|---|---|
| `RejoinDeadline.OnASlowDisk*` | Its author replaced "never 5 MiB behind" by "copies at most 4 MiB while 2.5 MiB behind" | That was weaker, since nothing bounded the lag, so both are now checked. The test's own four seeds pass. Of sixteen, **seed 10 falls 6 MiB behind,** which is an open fault: the live log alone may put that node behind before writes are held |
| The other two of `RejoinDeadline` | The real threshold for a leap | As strict. They are about replay, and a running standby could not leap when they were written. Load, deadline and assertions are the same |
| `LeapChoice.ThePagesMustFitTheDeadlineAndTheDisk` | Replaced | The deadline no longer forbids a leap, and a simulation asserts that. The disk's half is as strict, in `Leaping.HoweverLongTheAbsence*` |
| `Rejoining.OnlyANewConnection*` | Two more causes begin a rejoin | Stricter. Mere lag still begins none, and each cause must also end |
| The harness | Removes bequests before it starts a node, unless the test has `memory_dir` | As strict: each old test meets the election that it was written for. **But few tests of processes now restart a node as users do.** Bequests are left to one test of failover, the runs that start their own nodes, the simulator and the model |
| `test_an_election_waits_for_a_node_*` | Reboots | As strict. The crash alone has a new test, for either node |
| `test_a_folder_that_is_not_vetted_*` | Waits for a checkpoint during which nothing is logged | As strict. Both assertions stand, and the second means something only if the first holds |
| `test_every_health_check_and_metric_*` | Skips `tideline_follow_*` | As strict. `test_following.py` requires exactly the manual's names |
| `test_the_read_port_spreads_*` | Readers must outlast their standby | Stricter: no retry excuses a closed reader. It kills one standby where it killed both, so no test moves a reader to the primary for lack of standbys |
| `test_a_primary_of_the_last_release_*` | A session without a page must move, where it had to end | Stricter. Payers without keys are checked through two switchovers and a crash |
| `test_tls_binds_the_login_*` | One byte of a request follows the protocol | As strict. The gateway's certificate must still get an answer to it |
| `test_open_rights.py` | Deleted | Fixed. `RowSecurityTest.ExplainIsTheSame*` compares whole plans, of more forms |
| `test_random_rights.py` | One excuse less, and more seeds | Stricter |
| `Device.LeavesABadSpell*` | Deleted | Rightly gone, with the small window. Two tests cover spare time. `LargePack.NorIfItDropped*` keeps its 128 KiB |
| `LoneCollector.LeavesABusyDiskAlone*` | Its set-up is a fixture, shared with a new test | As strict. Each step and assertion is kept. Both are skipped in memory |
| Streams over several connections | Forced in two test files and half of the simulator's runs | Those are as strict. **Weaker elsewhere:** a megabyte a second no longer stripes a stream, so tests of processes and the torture run may never meet stripes |
| The simulator and the model | More fault points, bequests, and ten parts in place of four | Stricter. The model keeps its old schedules. The simulator's seeds draw other runs, and each part has less to do within the same time limit |
| `Machines.start_all` | A follower does not wait until etcd's processes are noted. `test_on_real_machines_*` waits after the promotion | As strict. That was set-up, and other shards still wait. It shows that a follower never notes a member of etcd that started late, and no test loses another member then |
| The torture run | Payers without keys | Stricter. No old check is gone |
| The rest | New cases, and helpers that moved | As strict |

## CI

| Change | Verdict |
|---|---|
| Lanes | Each test is in exactly one |
| Tests in memory | **Weaker, and partly mended.** There a node reads without io_uring and frees log sooner, and no inode's number comes again. Tests of backups, holes, catching up, pages on demand and moved folders are back on the disk. Those of roles, SQL and streams no longer wait for a real read |
| A small or old `/dev/shm` | **Mended.** 28 workers would have shared the disk, or ten a tmpfs with room for two. Before Linux 6.6, the rigs' `fio` would have failed there |
| `tests/stored` beside the compilers | **Mended.** Its shards have three nodes and the usual timeout, so it waits for the quiet machine |
| The C++ tests of three builds can overlap | No check is lost, but up to 48 share the disk, where 16 did |
| clang-tidy's cache | Nothing is missed: the key has the program, the settings, the flags and every byte that is read |
| Its plugin | It skips only what a system header declares, including such a template's instances. The analyzer still sees those |
| Batches | A clash costs only time, and clang-tidy finds a missing include. GCC no longer warns of `subobject-linkage`. An overload in a header that only a neighbour includes could take a call, so the tested program could differ from that of `make package` |

## Promises

The five promises and the README's three assumptions are the same.

- No assumption is new. If etcd goes back in time, a node that was removed or replaced while silent must stay off. That was a known issue in 0.6.0, and still is.
- Five known losses are now listed as ones that no program can prevent. A single node's lost disk is only an assumption, and no longer a known issue.
- There are new refusals and waits: `node add` without a standby, a restore without the other repository, `rollback` beside 0.6.0, and a sequence that is a leap ahead of the archive.
- An unplanned `promote` gives up what the other site had not archived, without `--accept-data-loss`. It asks first.
- Releases up to 0.5.0 no longer run beside this one.
