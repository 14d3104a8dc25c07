# A free page came back alive

In 0.3.0 (d8d19d6), with no fault at all, a restore from an incremental backup could put foreign rows into a table or lose it,
and `backup verify` passed. An outside check found it.

1. A full backup holds a table with tombstones that clean-up has not reached.
2. Clean-up merges its leaves, other tables take the freed pages, and the table is dropped, which blanks its root.
3. The incremental leaves that root out, because it is free. The restore takes it from the parent: alive.
4. An older writer was open, so the restored node repeats clean-up. It believes the root, and merges the dead leaves
   with pages that are now another table's.

After a rollback to such a backup those edits are in the log, where they do not fit the full backup either.

## Why the argument missed it

`src/repo/README.md` had two steps, each true alone. One said that a page which an incremental lacks has not changed, so the
parent's copy is current. The other, added later, said that a free page may be left out. The second made the first false,
and nobody read the first again. The second also thought only of replay ("its next edit clears it"), not of readers.

The tree's README said that nothing may rely on what a free page holds. Two lines on, it relied on a dropped root being blank.
Blank was what a *full* backup gave, so this held by luck, and the invariant I1 wrote the luck down as a fact.

## Why the checks missed it

| Check | Why it was blind |
|---|---|
| `repo`'s tests compare every page | Their node has no space maps, so they never left a page out |
| The test of free pages | It dropped its table before the *full* backup, so the parent had no live copy |
| Simulation | It never dropped a table |
| Torture run | It dropped tables, but nothing arranged for waiting tombstones, reuse and an open writer to meet around two backups |
| `backup verify` | Every object was intact. Replay checks only the pages that it edits, and nothing asked what a backup *lacks* |

## The fix

| Option | Verdict |
|---|---|
| Blank the free pages after each restore | Mends old backups cheaply, but not a page that is claimed and not yet written at the target, nor one omitted for another reason |
| Store a blank page for each free one | Smallest, but a node of 0.3.0 that takes a share of the backup would leave it out |
| An incremental stores every changed page (chosen) | No exception is left to reason about, any release restores it, and the log can check it. It costs the pages that were written and freed between two backups |
| Clean-up asks the space map whether a tree exists (also chosen) | Makes the tree's rule true. It costs one look at a map for each tree on a version page |

Incrementals of earlier releases have a second way to lack a page: one stale block of `positions.1`. Only the log between the two
backups can show that, and reading it costs as much as replaying it. So a restore passes them over, and replays from the full
backup. Both kinds of spoilt backup, taken by d8d19d6, now restore to the shard's rows.

A node of 0.3.0 refuses a longer manifest, so the mark of a sound incremental is half of its nonce. An object beside the plan
tells the run that finishes it which release began it. That leaves one case: 0.3.0 carries on a backup in between, and this
release finishes it. Verification finds what it omitted.

`backup verify` now requires each incremental to hold every edit that the log has between its parent's start and its own.
A scheduled verification does not: for a chain it would read days of log.

| With both fixes taken out | Seeds that fail |
|---|--:|
| Simulation, comparing rows only | 8 of 300, with foreign rows or a lost table |
| Also checking each incremental against the log | 28 of 57 |

The torture run now drops and reuses tables too, and compares each restore with digests that the shard took. Three runs of two to
three minutes on d8d19d6 did not find the fault. Each had only two to four such cycles, and under load a freed root is
probably reused before the next backup.

## Siblings

| What is omitted or trusted | Finding |
|---|---|
| A lane's last version page was wiped only after 5 s without a write | A trickle of writes kept a deleted row in every full backup. The test had let its shard go idle. Now what has settled on a lane's first page is wiped once that page has lasted 5 s. A busy lane frees it sooner, and logs nothing more |
| A parent was known by its id alone | A chain is refused unless the parent starts where the child says |
| No page of a piece is past its mark | A restore now checks it |
| A full backup leaves out free pages that have not changed since its start | Sound: they restore as blank. If one had changed, its first replayed edit fails the checksum |
| Bulk replay skips what precedes a clearing edit, and checks only a page's last edit | Sound: that checksum covers the whole page |
