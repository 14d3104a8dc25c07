# Replication slots

**The problem.** Every client of logical replication was refused at login. On PostgreSQL a slot is a file on one server, and holds that server's log.
Here saved positions mean the same on every node, and the archive has all log, so neither need be so.

## Where a slot lives

| Option | Finding |
|---|---|
| In etcd | Progress would stop with etcd, and be lost with it. Not built |
| In a catalog tree | Each commit there raises the catalog's version, so every statement would be planned again once a second. Not built |
| **In an ordinary tree, which one catalog row names** | It fails over, rewinds and is backed up as any row is |

Storing progress makes log, which the consumer then confirms, for ever. So progress that passes no sent commit and under 256 KiB is stored only every 10 s.

## One reader

The first plan kept leases in the primary's memory alone. After a failover, a second reader could then have come before the first one's renewal. So the holder is in the row,
and only the time of its last word is in memory. A holder that was the primary is free at once under a newer timeline, so that a failover does not cost consumers the 5 s lease.
Such a deposed node may still send for up to 5 s, but only saved log, and it can store nothing.

## The first copy

Building a snapshot at a given position was not needed. The primary creates the slot. The serving node waits until it has replayed that far, takes an ordinary snapshot,
and moves the slot up to it. So it works on a standby, and waits for no open transaction.

## Positions that are used twice

`START_REPLICATION` names no timeline. A hook in the rollback was considered, and would have missed accepted losses. Instead each slot has its shard's id and its timeline, which a new primary
compares with the record's `lossy_timeline`. That also loses slots when an accepted loss lost nothing, since nobody can know. Three more guards came from asking how a consumer could still be misled:
a start position past the log's end is refused, a confirmation counts only up to what was sent, and a node must have the slot's timeline in its own history.

## The archive

The pulse carries the slots' need. A new primary pulses before it has replayed its log, and so before it knows its slots. Saying "all log" meanwhile would have
delayed expiry on shards without slots, so it repeats what its predecessors' pulses say.

## Keeping 0.4.0 out

It would write no notes and skip triggers. A catalog record that it cannot load stops it from serving, but it could still win elections and then fail to start. So the gate also raises the
shard record's version. A wrong guess: the test first restarted an upgraded folder with 0.4.0, which the control file already refuses. The gate matters for nodes that were never upgraded, or are installed anew.

## Left open

The protocol does not acknowledge a confirmation, so a consumer that names no position may see commits again after a crash, whatever the server does.
They were first stored once a second. Those that pass a commit are now stored every 25 ms, which costs a busy slot 40 small commits a second.

## A run with the ledger's load

`tideline-load` made 5,174 payments with receipts, at 200 a second. A PostgreSQL 18 subscriber copied and followed all four tables, and `pg_recvlogical` and psycopg2 the keys of `transfers`.
The primary was killed five times. In between, all three stayed away until no node had their log, and a backup and an expiry ran. The subscriber's tables ended equal to the shard's,
and the other two had every key, in the same order.
