# What the fixes of 0.5.0 left open

A reader listed the faults that the entries in `bugs/` and the tests admit.

A row is *fixed* if the linked entry has a fix and its test is in the tree; those tests were not all run again.
An *open* row names its expected failure in `tests/known_issues/`. "Not a bug" is a judgement from the manual, unless the row names code or a trial. "Unexplained" means that a failure left too little to find its cause.
Its loosened checks are in [an entry of their own](loosened-checks.md).

Where a row here says "no test", [the known issues](../docs/known-issues.md) are the later word.

| Subject | Outcome |
|---|---|
| A page is lost with its version | [Fixed](bugs/full-disk-dropped-the-version-digests.md) for a full disk. Open from before the upgrade: `test_open_storage.py` |
| A buffered answer revives a primary | [Fixed](bugs/a-late-answer-revived-a-primary.md) |
| etcd goes back within seconds | [Fixed](bugs/etcd-went-back-within-five-seconds.md) |
| A copy expires the original's backups | [Fixed](bugs/copy-of-whole-disks-expired-backups.md) |
| A single node leads on an older folder | [Fixed](bugs/single-node-led-on-an-older-folder.md), unless its whole machine goes back |
| A primary is cloned with its memory | [Open](bugs/a-clone-with-its-memory.md); its test is of the models |
| etcd goes back with its memory | Open (no test). For a snapshot, see [the new rule](keeping-rivals-apart.md) and `test_open_rivals.py` |
| 0.4.0 expires a kept backup | [Fixed](bugs/old-expiry-took-kept-backups.md) once the upgrade is finished. Open before (no test) |
| Salvage misses a key that was inserted again | [Fixed](bugs/salvage-missed-truncated-rows.md) |
| An `UPDATE` that waited | [No bug](bugs/conditions-on-other-rows.md) |
| `57P01` for a client's first doubled Sync | Not a bug. By `may_await_commit`, the commit and its own Sync have by then been answered with success |
| The disk rig runs out of memory | [A likely cause](slow-spells.md). Not run on 0.6.0 |
| A rollback over log of 0.4.0 repeats numbers | Open (no test) |
| Both control files go back | [Fixed](bugs/both-control-files-went-back.md) |
| A value that ends in its own checksum | [Fixed](bugs/stale-block-passed-for-torn-after-a-restart.md) |
| A kept file is lost | [Fixed](bugs/lost-kept-files-went-unnoticed.md) |
| A region that was left out | [Partly fixed](bugs/a-left-out-region-took-writes.md). Open: `test_open_regions.py` |
| A single node's damaged last flush | [Fixed](bugs/damaged-last-flush-passed-for-torn.md) |
| Numbers repeat after an accepted loss | [Partly fixed](bugs/accepted-loss-repeated-numbers.md) |
| A known gap lets log go | [Fixed](bugs/known-gap-let-log-go.md) |
| An old copy of the second repository | [Fixed](bugs/stale-second-passed-on-standbys.md) |
| A copied shard passes the second's pin | [Fixed](bugs/a-copy-took-the-second.md) for a copy whose nodes have all moved. A copy that passes for the original is the known issue of clones. By reading |
| An idle original that cannot leave a pulse | [Open](bugs/forced-failover-of-a-copy-claims.md): `test_a_forced_failover_of_a_copy_claims_nothing` |
| An unreadable `notice` forgets another region | `NoticeFile` takes it for an open notice, not for none. If every node of a left-out region loses that file, the region is as if it had never heard, which is open: `test_open_regions.py`. By reading |
| A member that was declared lost runs on | Open, like the region |
| A clock that was wrong from the start | Not a bug: `--to-time` goes [by the primary's clock](../docs/recovery.md). By reading |
| A lost object shows after hours | Not a bug: `status` gives the age of its look |
| Archive tiers pass for restorable | [Fixed](bugs/archive-tier-passed-for-restorable.md), against a stand-in |
| Effects in joins | Open (no test) |
| An older shard cases only ASCII | Not a bug: a database keeps its locale |
| `log` forgets a rewritten table | [Fixed](bugs/log-forgot-a-rewritten-table.md), but not for the log of older releases |
| Failures without a cause | Unexplained; see [the journal's list](admitted-in-the-journal.md) |
| `nextval` on an identity's sequence | [Fixed](bugs/a-role-without-rights-could-write.md) |
| A stream outlives its certificate | Not a bug: a standby proves itself by `peer_secret` |
| A deleted key stays as a fence | [Fixed](bugs/deleted-key-stayed-as-a-fence.md), but for a very tall tree or a full disk: `test_open_storage.py` |
| Large packets are dropped one way | [Fixed](bugs/large-packets-on-the-standbys-connections.md), unless the standbys run 0.5.0 |
| A loop holds its worker | No such loop is known: `scans_never_yield` was right in [the run of the outside scripts](checks-0.6.0.md). Not run again |
| A crash between a notice and its change | Open (no test): an election may wait |
| A bad sector in a file of one block | Not a bug: a damaged node may stop serving, and this one names the error. By reading |
| A machine stays away after a power cut | Open: `test_a_shard_restarts_unaided_without_one_machine` |
| A single node's damaged last pulse | Open (no test that fails) |
| A deferred key gives a false `23503` | [Fixed](bugs/a-deferred-key-was-checked-too-early.md) |
| The archive's delay after an election | [Fixed](bugs/archive-delay-began-at-the-election.md) |
| A new function before the upgrade is finished | [Open](bugs/a-newer-function-stops-0.4.0.md), with a test |
| Memory grows with changes of role | Open (no test) |
| An interrupted expiry of 0.4.0 | Open, with a test. To take a marked backup that is not whole for expired would hide damage in a copy that is sent no removals |
| A starved standby grows the pages | Open (no test) |
| `tideline.confirm = 'commit'` | [Not a bug](promises-of-the-core.md) |
| A primary without the repository keeps all log | Not a bug: promise 4 asks for it |
| More damage makes a node unusable | Not a bug: promise 3 asks for it |
| `--to-time` after a clock was far ahead | Not a bug: the time is ambiguous, and the refusal gives the positions. By reading |
| A rollback moves a sequence past its bounds | That it gives no number is [by design](../docs/recovery.md#roll-the-shard-back). Its dump is open: `test_a_sequence_that_a_rollback_has_exhausted_loads` |
| `0A000` after an old snapshot's description | Not a bug: the driver's columns no longer fit, as [the manual](../docs/clients.md) says. By reading |
| A suspended `FETCH` loses its enum | It was real, and is [fixed](bugs/cursor-lost-its-enum.md): `test_suspended_fetch.py` |
| What 0.2.1 and 0.3.0 left | Open: `test_open_repository.py`, `test_open_dumps.py` |
| Views of 0.3.0 keep names as text | Still so, by reading; no test. Only the names were stored, and the changelog of 0.4.0 says to replace such a view |
| `status` waits for nobody by name | Fixed by reading: `unproven` has words for an empty list. No test |
