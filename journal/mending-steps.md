# The changelog's mending steps, on data that 0.5.0 spoiled

The [steps](older-releases.md#if-you-ran-050) were written from the bugs' causes. Here 0.5.0's own program spoiled the data, and the steps were taken as written.

## Rows and indexes

All worked. `tests/cluster/test_mending_steps.py` repeats them.

| Spoiled by 0.5.0 | Outcome |
|---|---|
| A default partition holds a sibling's rows, and one key twice | `DETACH` and `ATTACH` give `23514`. The move gives `23505` until the duplicate is gone |
| An index whose function's default changed; one that a trigger made during a cascade | `DELETE` gave `XX001`. After `REINDEX` the index finds the row, and it can be deleted |
| A partitioned unique index is valid, and not enforced | `pg_inherits` shows no attached index. Creating it again gives `23505` until the duplicates are gone |

## Backups without their log

0.5.0 expired a kept backup's log while its folder was away. The gap was made by deleting a chunk that the node no longer had.

| Case | `backup verify` | Afterwards |
|---|---|---|
| A kept backup, or a gap | Names the gap. `backup list` says `broken` only if the backup itself needs that log | The new full backup restores, but **verification goes on failing**, and still advises a full backup |
| A kept backup, with a second repository | The same; `--second` passes | It restores with `--second`. The first was not mended in the ten seconds that we waited |
| A gap, with a second repository | The same; `--second` passes | The first was mended within seconds |

A kept backup that was taken under load failed verification even after an expiry, until it was released. The changelog now says so.

## A standby that missed a rollback

Five nodes, and 300 payments of 1. In all four runs the balances on n2 added up to 0, and `status` was content. n2 then took a full backup.

| Case | Outcome |
|---|---|
| n2 has not led (two runs) | `compare` names it, and `resync` mends it. After the full backup and the upgrade, all nodes and a restore have 300 |
| A restore into the span before the new backup | `XX001` from n2's backup, and 300 with the older `--backup` |
| A rollback into that span, with the older `--backup` | All nodes have 300, but [**later restores are damaged**](bugs/the-steps-after-a-rollback-fell-short.md) |
| n2 leads (two runs) | [**The steps spoil the four sound nodes**](bugs/the-steps-after-a-rollback-fell-short.md) |

Not run: two wrong standbys at once, and the changelog's other rows.
