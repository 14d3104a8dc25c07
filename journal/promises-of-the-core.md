# What the manual of 0.5.0 promised less: the core

A reader listed where that manual is weaker than the brief, or contradicts itself.

A row is *fixed* if the linked entry has a fix and its test is in the tree; those tests were not all run again.
An *open* row names its expected failure in `tests/known_issues/`. "Not a bug" is a judgement from the manual, unless the row names code or a trial. "Unexplained" means that a failure left too little to find its cause.

## Saved writes and answers

| Subject | Outcome |
|---|---|
| Seven assumptions in place of three | Partly fixed: [a copy's expiry](bugs/copy-of-whole-disks-expired-backups.md), [a single node's older folder](bugs/single-node-led-on-an-older-folder.md), [numbers after a loss](bugs/accepted-loss-repeated-numbers.md). Open: what those entries leave, and a clone with its memory (no test) |
| A damaged last flush passes for a torn one | [Fixed](bugs/damaged-last-flush-passed-for-torn.md) |
| A region that was left out acknowledges writes | [Fixed](bugs/a-left-out-region-took-writes.md) if it boots. Open if it ran on: `test_open_regions.py` |
| `node replace` leaves one copy without a flag | [Fixed](bugs/commands-left-one-whole-copy.md) |
| Both control files go back | [Fixed](bugs/both-control-files-went-back.md) |
| `tideline.confirm = 'commit'` | Not a bug. It is off unless asked for, and no end of a transaction leaves early: `ProvisionalAnswersLeaveAtOnceButNoEndOfTheirTransactionDoes` |
| Sequences repeat numbers | [Partly fixed](bugs/accepted-loss-repeated-numbers.md). Open over an older release's log (no test) |
| A backup outlives its log; a copy expires backups | The first is the user's choice, and the list shows it. The second is [fixed](bugs/copy-of-whole-disks-expired-backups.md) |
| Log goes once only the second repository has it | Not a bug: it is archived, and now [read back first](bugs/known-gap-let-log-go.md). An older `members-need` costs a member a resync, and no data. By reading |
| A stale page passes | [Fixed](bugs/full-disk-dropped-the-version-digests.md) for a full disk. Open for a loss before the upgrade: `test_open_storage.py` |
| `recover-etcd` needs a flag to leave out some single nodes | Not a bug. Such a node may hold the only copy, so the refusal keeps the promise |
| A login proves nothing | Not a bug. It shows no data, and `OutputGate` proves each answer after it |

## Availability

| Subject | Outcome |
|---|---|
| Elections wait although etcd is sound | [Partly fixed](bugs/notices-held-up-sound-elections.md). Open: `test_open_waits.py`, `test_open_roles.py` |
| Some elections need the repository | Open: `test_a_single_node_crashes_while_its_repository_is_away`, `test_etcd_and_three_of_five_restart_without_the_repository` |
| The sync set is not always replaced | Open: `test_a_sync_set_that_freezes_while_etcd_restarts_is_replaced` |
| A restarted standby answers no query | [Fixed](bugs/a-full-etcd-kept-a-standby-from-serving.md) for a full etcd. While the record may be old, its wait keeps promise 5 |
| `40001` on a standby that is far behind | Open: `test_a_query_on_a_full_standby_outlasts_its_catching_up` |
| Full standbys stop a primary's restart | Open: `test_a_primary_returns_beside_a_full_standby_and_much_unsaved_log` |
| A limping primary stays in more cases | Not a bug: [each case](../docs/failover.md#a-node-that-limps) has its reason. By reading |
| A forced failover can choose a barred node | Not a bug. `choose_successor` takes it last, and only with an accepted loss, where the other way is a restore |
| No bound on a switchover's pause | The manual promises none. The pause under load is not measured on 0.6.0 |
| No bound on reaching the new primary | The same |
| Catching up at the top rate; a start reads all page versions | Both are costs that the manual states, in [performance](../docs/performance.md) and [scale](../docs/getting-started.md#memory). Not measured again |
| More than `redo_distance` is held | [Fixed](bugs/a-catch-up-outran-redo-distance.md) |
| A lost kept file shows late | [Fixed](bugs/lost-kept-files-went-unnoticed.md). That it costs a resync is within promise 3 |
| A lost `positions.1` can make a node unusable | Not a bug: refusing is [a fix](bugs/page-lost-with-all-its-notes.md) for stale pages |

## Upgrade, operation and scale

| Subject | Outcome |
|---|---|
| No way back for a data folder | Open (no test). An older release [must refuse it](bugs/old-release-opened-a-newer-folder.md) |
| What 0.4.0 cannot read or keep is accepted before the upgrade is finished | Open (no test). Afterwards its expiry is [refused](bugs/old-expiry-took-kept-backups.md) |
| The upgrade from 0.4.0 needs rights and room | Not a bug: the changelog's steps name them. By reading |
| The list of discarded commits can be short | Not a bug: the list says how much it leaves out. By reading |
| A restorable range rests on an earlier look | [Fixed](bugs/archive-tier-passed-for-restorable.md) for archive tiers. The look's age is shown, and no look can have none |
| Log lines are dropped; a caller names itself | Not a bug: `log.dropped` counts them, and all callers share one token. By reading |
| Deleted rows stay in backups longer | `history_window` is meant to keep them. A key that [stays as a fence](bugs/deleted-key-stayed-as-a-fence.md) is fixed, but for a very tall tree or a full disk |
| Memory outside the settings | Open: `test_a_standby_stays_within_its_memory`, `test_open_transactions_stay_within_query_memory` |
| Peak is missed in a backup, and on one disk | The first has [a cause and a fix](archive-beside-runs.md), the second [a likely cause](slow-spells.md). Neither was measured on 0.6.0 |

## Contradictions

| Subject | Outcome |
|---|---|
| `--without`, or a single node, loses writes with no flag | [Fixed](bugs/damaged-last-flush-passed-for-torn.md) within the assumptions. A second lost disk is beyond them |
| Three assumptions or seven | See the first row |
| One disk after `node replace` | [Fixed](bugs/commands-left-one-whole-copy.md) |
| Any file may go back, but not both control files | [Fixed](bugs/both-control-files-went-back.md) |
| Mending takes one other node, or two | The product had [the stronger rule](bugs/mending-needed-three-nodes.md). The runbook is corrected |
| `recover-etcd` loses nothing, yet needs a flag | Not a bug: without the flag it loses nothing |
| Standbys answer throughout; reads never wait | See the two rows on standbys above |
| A barred node never leads | See above. The manual now names the exception |
| Any standby takes a synchronous one's place | Open, as above |
| `redo_distance` is the most to replay | Fixed, as above |
| No step depends on the size | A rejoin reads page versions [as it needs them](../docs/getting-started.md#memory), and at worst all: a thousandth of the data. By reading |
| A full disk blocks no recovery | Open, as above |
| A node of 0.4.0 waits, and is not refused | Open (no test) |
| Older folders open, yet nodes go through 0.4.0 | Not a bug. The first is about stored data, and the second about the handshake of running nodes |
| A replaced node may keep its name | The runbook now says from three nodes on |
| Memory, and the archive's delay, across changes of role | The delay is [fixed](bugs/archive-delay-began-at-the-election.md). Memory is open (no test) |
| A restored folder refuses to join, yet seeds a member | Not a bug: it joins only when `resync` says to |
| A damaged primary under `pause`; roles without etcd | Not a bug. It [mends itself in place](bugs/paused-primary-was-not-mended.md), and giving a role up needs no etcd |
| A single node's lost kept file | It serves again if the file is put back, and needs a restore otherwise. By reading |
| Which errors leave a commit in doubt | [Fixed](bugs/a-half-committed-call-invited-a-retry.md) |
| The table of commands lacks `node finish-upgrade` | Added |
