# One backup in cold storage stopped every command

**How it showed.** A lifecycle rule moved an old backup to a cold tier. Reads gave `403 InvalidObjectState`, and listing, backups, expiry and all restores failed.

**Cause.** Every 403 passed for wrong credentials, and the list of backups failed as a whole on any error but damage.

**Fix.**

- `InvalidObjectState` is about one object, so it counts as damage does, with its own words. A backup that is refused in another way, on both sides of a sound read of the identity, lists as failed too.
  Restores and new backups pass it over. Expiry and verification stop, since that proves nothing about it.
- Nothing says where a wholly cold backup starts. Expiry would have taken its log, so now all log stays while fewer backups count than were asked for.
- AWS by default moves only objects of 128 KB or more. The manifest then stays readable, and the backup passed for restorable; so did cold log. Listings now note the classes `GLACIER` and `DEEP_ARCHIVE`.

**Rejected.** Going by the class alone: an object keeps it after it is fetched back, so that would refuse a restore that works. `RestoreStatus` in the listing would tell, but not every S3 has it. The store reads the first and the last
such object of a folder instead. Also rejected: removing a cold backup by the time in its id. Nothing else is removed unread.

**Not covered.** The archive tiers of Intelligent-Tiering show in no listing; `backup verify` finds them. A folder that is partly fetched back counts as wholly cold or wholly warm; a restore then stops at the object.
All this was run against stand-ins, not against AWS.

**Tests.** `test_cold_storage.py`.
