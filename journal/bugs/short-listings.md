# A remount made a listing short

**Found by** the outside check of disks and stores, on 0.3.0.

**How it showed.** With the disk away for 50 ms, a restore stopped early with exit 0, and expiry removed the backups under the one that it kept.

**Cause.** A listing left out each name that it could not examine, and the repository was confirmed only after an empty one. A removal on the bare mount point counted as done too.

**Fix.** The names are read again until all of one reading have been examined. An empty listing of a folder is always taken twice, around a read of the identity. A removal checks that the disk is there, and is then repeated.

**Test.** `Remount.DoesNotShortenAListing`, `Remount.DoesNotPassForARemoval`.

**Cost.** One more `unlink` for each removed file.
