# The wrong repository, and the wrong node's settings

## What happened in 0.3.0

| Fault | Effect |
|---|---|
| A node saw an old copy of the repository at the right path | Its log counted as archived, nodes deleted it, and its backups were called complete. Refill even kept the copy looking current |
| The first primary took the archive back while the disk was unmounted | It still believed that the shard was new, and founded a second repository on the mount point |
| A new node had the `backup_keep` of the day of `init` | When it first led, it expired the shard's backups down to that |
| Object Lock | Each pulse stayed behind a delete marker, 43,200 a day in one folder, until listings timed out and no archiver started |
| A node died with its clock hours ahead | Its backup's lease held expiry back for as long |

## Why the checks and the argument missed it

The argument spoke of "the repository", and proved its points inside that one store. Its only premise about *which* store was the identity
object, and a copy has that too. "No sign of another" was taken for "this is the one". The rule for founding was right, but was worked out once
for a whole tenure, and used again minutes later. The argument for expiry proved that nothing *kept* is harmed, and took the number to keep as given.

The checks had the same premises built in. The simulator gave every machine one disk object for the repository and one `Config`; it could make
the repository fail or hang, but never answer wrongly. One cluster test did swap in an older copy, and asserted that the nodes *wrote* to it. It had
been written for a repository that is restored from a snapshot, where that is wanted, and nobody asked what happens when the newer one comes back.
Object Lock was tested with three objects, never with time.

## Telling a copy from the repository

| Option | Why not, or why |
|---|---|
| The place must hold all log that counts as archived | Needs no new state, but a copy of an idle shard passes, refill makes any copy pass, and a lost tail looks like a copy |
| The primary confirms each deputy's chunks itself | Exact for a standby, but not for the primary, and archiving would stop whenever only the primary cannot reach the repository |
| The place must hold the last pulse | Claims and successors remove pulses, so a rival would fall silent and not raise its conflict. It also needs a listing |
| The count in etcd | A write for each shard every two seconds, and 0.3.0 drops unknown fields of the record |
| **A count of its own, which nodes remember** | Chosen. Kept as its binary prefixes, it is found without a listing. The check is in `Repository`, so it covers every caller |

It costs two looks for one small object around each put, listing and removal: a `stat` in a folder, a GET on S3. Its effect at peak
was not measured. An old copy is no longer taken by itself: that now needs `backup init`.

With the check taken out, the simulator fails 9 of 200 seeds, 15 of which drew an old copy, and the torture run finds it with one of two seeds.
With it, 300 seeds pass, 29 of them with an old copy or a bare mount point.

What failed on the way:

- Counting in the pulse's own task. Finding the count takes 34 looks. On a busy machine the next pulse came so late that a copy of the
  shard took the original for silent, and a test hung. It has a task of its own now.
- Standbys asked for the count once a second. The simulator gave two nodes empty folders and had each lead within that second, so nobody who led
  knew a count, and the copy passed. A node now asks before it first follows.
- The simulator also showed a put that was under way during an unmount making folders on the mount point, which `backup init` then refuses.
- Listings and missing objects were checked only afterwards. The argument thought of a good mount going bad, never of a bad one being put right:
  an old copy's listing then passed, and in one seed of 320 a standby resynced for log that the archive held. An object that a put found already there,
  and a removal, had the mirrored hole. All are now checked on both sides, and `tally_test.cpp` swaps the place before each request in turn.

## Where the shard's settings live

| Option | Why not, or why |
|---|---|
| Only compare the files, and warn | A warning does not stop the expiry |
| In the shard record | 0.3.0 drops them when it writes, and an etcd from a snapshot brings old ones back |
| In a key of their own in etcd | Still goes back with a snapshot, and a rebuilt shard needs them in the repository anyway |
| **In the repository, with a copy on each node** | Chosen. Expiry reads the retention from the place that it expires. They cannot be changed while the repository is away |

Editing every file and restarting in turn had to keep working, so a value that all files have changed to becomes the shard's. "The last node
to be edited wins" was rejected, since an old file that is deployed again looks like an edit. If *every* member comes to have the same old file,
that does become the shard's value, after `status` has named each of them.

## Object Lock

A lock of its own on each pulse needs another right, and does not help where deleting versions is denied. Overwriting one key piles up versions
of that key. Nested pulses take three listings of at most 128 hidden names each, plus 1,000 a year at the top. They are used only where a trial shows
that removed objects stay, so every other repository is still read whole by 0.3.0. End markers and readers' leases had the same fault, and are
bounded or slowed. A running backup's leases still pile up in its own folder, 1,200 an hour.
