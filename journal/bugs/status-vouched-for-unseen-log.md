# `status` called a range restorable that nobody had looked at

**How it showed.** In a week's archive of 21.6 million objects, one old chunk was missing. `status` gave the whole week as restorable.

**Cause.** A range counted unless a loss was known. The primary needs four hours to list such an archive, begins anew after each failover, and `status` alone looked for 0.3 s.

**Fix.** The inspector notes which log and which backups it has seen, and the primary tells `status`. Only those ranges are `Restorable`; the others are `Unchecked`. New backups and their log are looked at first.
While something is unseen, `status` looks for up to 1.5 s.

**What no fix can reach.** An object can vanish just after it was listed, and only listing it again shows that: 21,600 requests for that week. So each range now says how old its oldest look may be. A restore looks for everything before it writes.

**Tests.** `Inspection.VouchesForNoRangeBeforeItHasSeenItsObjects`, `test_large_archive.py`.
