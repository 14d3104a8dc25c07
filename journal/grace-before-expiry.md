# A grace before expiry

**The problem.** Machines are made from snapshots of a shard's whole disks, with the same machine ids and network cards, while the original is down. The copy takes a backup and expires, and the original's backups are gone.

## No program can detect it

Take two runs. In the first, the shard stops and starts again. In the second it stops, its machines are copied, and the copies start while the original stays off.

1. A node decides by its disks, its machine's answers, its peers, etcd, the repository and the clock.
2. The disks and the machine's answers are equal by assumption, credentials included. The peers and etcd are copies too.
3. The repository is equal, since a machine that is off writes nothing. Nothing that it wrote before helps: the copy holds every secret with which the original could answer for it.
4. So each node does the same in both runs. A shard must expire at some time after a restart, or its repository fills. Then so does the copy.

The runs first differ when the original returns. All that can be chosen is how long to wait for that.

## Options

| Option | Protects | Costs |
|---|---|---|
| Ask for `backup claim` after every restart of all nodes | Until someone claims | Each power cut stops expiry until a person acts, and a claim becomes a habit |
| Keep all that precedes a timeline until it is three days old | Three days from the copy's start | A shard that fails over every two days never expires anything |
| A grace for every outdated backup | Three days from the first wish to remove it | With the defaults, ten backups for seven, always; `expire --keep N` never does what it says |
| **A grace for outdated backups of earlier timelines** | The same | Up to three more backups, only after a failover or restart |

The last is enough because every primary that starts begins a timeline, so all of the original's backups are of earlier ones. The log from position 0 restores without a backup, and gets the same grace.

## How long

The first try was a fixed three days, to span a weekend, on top of the schedule's window. That was wrong twice. An hourly schedule that keeps 24 backups would keep 96 after each failover. And the backups of a history that was rolled back
no longer went with the window, as the manual promises.

A window is a grace already: the original's last backup goes only once one of the copy's is as old as the window, and the older ones go no sooner than the original would have removed them. So the window counts, and the grace is
given in `backup_interval`s: three, which is three days by default and three more backups at most. It matters for `backup expire`, which has no window, and for schedules that keep fewer than four.

## The notes

Expiry writes a note in `outdated/` when it first finds something outdated, and removes the note if that is wanted again. Until it goes, the backup is listed and restores like any other. When the original returns, the two
report a conflict, and expiry stops.

## Room comes first

A full repository stops the archive, and then writes. So an expiry that cannot store 16 MiB gives no grace (an empty object was tried first, but the room that a failed upload leaves is enough for that), and a scheduled backup that fails for lack of room runs an expiry without one and tries again. Without the second
rule a repository with room for just the old retention would never have completed a backup again: the failed one removes its pieces, so the repository is not full when expiry looks.

## What is left

A copy that ran for longer than both the grace and the window, or filled the repository, still removed the original's backups. [A pin](bugs/copy-of-whole-disks-expired-backups.md) now prevents that.

**Tests.** `Restarted.*`, `test_a_copy_of_whole_disks_cannot_expire_the_originals_backups`.
