# Vetting what earlier releases left

## The problem

Bugs of 0.5.0 and earlier left five things behind: pages that were lost with their versions, stale blocks, standbys that had lost changes in a rollback with the backups that they helped to take, plain findings in encrypted repositories, and half-expired backups.
0.6.0 met them with steps in its changelog. An operator who skipped one got wrong balances, [even from the upgrade's own last restart](bugs/the-upgrade-made-a-spoiled-standby-lead.md).

## The rule

Each data folder and each repository is vetted once, and then has a mark. A folder that this release creates or restores has it from the start.

| Where | What is done |
|---|---|
| A standby | Before it serves, it compares all its pages with the primary's. It saves writes meanwhile. As it does not serve, it gives no backup and no switchover chooses it, which holds under a primary of 0.6.0 too |
| A primary | It compares while it serves, and gives way if it stands out |
| Every node | It then writes all pages, so that no edit without a second checksum is left. `restore --reuse` keeps nothing of a folder without the mark |
| A repository | Findings are sealed, half-expired backups ended, and after a rollback each backup is compared with the primary's pages |

## Options

These were weighed on paper. Nothing was timed.

| Option | Why not |
|---|---|
| Resync every standby once | It needs no new code, but takes the primary for right. If that is the spoiled node, it destroys the sound copies. A resyncing node also counts as a lost disk |
| Only hurry the background check | The standby answers wrongly, and may lead, until the check gets there. That check also asks another standby first, and two that missed one rollback agree |
| Compare only if the shard was rolled back | It misses lost pages and stale blocks. For backups we did choose this, since each costs a download |
| Doubt every backup from after a rollback | The record does not say which release rolled back, so sound backups would be refused |
| Check backups against the log | The lost changes may be older than all log that is left. The primary's pages are not: one that last changed before a backup began must be at that position in it |
| A finding for a spoiled backup | The next verification would clear it, and the copy to a second repository does not heed findings. A mark in the backup's folder makes it damaged for every reader |
| Refuse every page whose tear cannot be told from a stale block | A plain power cut under 0.5.0 leaves such pages, and a single node would then need a restore |

## Ways around it

The first version left four ways for wrong pages to pass. All were found by reading.

| Way | Rule |
|---|---|
| The primary failed, and a standby was elected that had been held back for its wrong pages | The mark's file says that they differ, and such a node leads only if the loss is accepted. After a rollback, one that has not finished needs an operator too |
| `failover` without `--to` chose the longest log, and that node took the order for the operator's choice | The command prefers a node that has passed, which fetches the longer log. After a rollback it refuses to choose any other |
| A spoiled primary vetted the repository before itself, and so passed its own backup | After a rollback, the primary's pages come first |
| A backup was copied to a second repository that was vetted already, and only then found spoiled | The mark is copied too |

A wrong guess was that an empty node, which has the mark from the start, could copy from a spoiled standby of 0.6.0. The primary's digests decide what a copy takes.

## Cost

Each standby reads all its pages once before it serves, and the primary reads its own for each of them. That holds for shards that 0.6.0 created too, since a folder does not say which releases have used it.
A shard that was ever rolled back downloads its backups once, and starts again if its primary changes meanwhile.

## What is left

- A shard of one node has nobody to compare with. For it, the arguments about [lost pages](bugs/page-lost-with-all-its-notes.md#two-runs-for-a-loss-before-the-upgrade) and [stale blocks](bugs/stale-block-passed-for-torn-after-a-restart.md#what-is-left-has-no-fix) stand.
- A primary serves while it compares, and in a shard that was never rolled back, so may a newly elected one. Only a disk's fault can have spoiled either. Writes would otherwise stop in every upgrade, for the length of a comparison.
- A repository whose shard is never upgraded is never vetted. Once the log of the lost changes has expired, nothing in it tells a spoiled backup from a sound one.
