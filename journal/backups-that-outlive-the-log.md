# Backups that outlive the log

## The problem

Every kept backup held all log after it. Thirteen days at peak are 340 TB, so nobody could keep a backup for seven years.

## Options

A backup is fuzzy, and needs the log from its start to its end mark. Neither of the first two was built.

| Option | Why not, or why |
|---|---|
| Replay that log into the pieces | It rewrites the whole backup, which doubles it under Object Lock |
| Copy that log into the backup's folder | One folder would hold all. But every reader would need a second way to find log, and expiry would need room |
| Leave those chunks in the archive | Chosen. A restore reads them as ever, and expiry only skips them |

A gap after such a backup must not look like a loss. Comparing its start with expiry's cut would do, but a copy that is sent no deletions has the cut and still has the log. So expiry
marks the backup. The mark lies outside `backups/` and repeats the manifest, so the list and expiry still know a backup whose manifest is cold.

The monthly choice counts months that have backups, and `log_keep` also counts backups. So a clock that is ahead cannot take years at once.

## What the simulator showed

It runs real nodes for two years by leaps of all clocks, with outages of either repository, and compares what stays with a model of each policy.
One of the first four seeds left marks behind, since expiry removed only the marks of the backups that this same run had removed. It now removes every mark of its own that has no backup.
