# A clone copied a standby's wrong pages

**Found by** the fix of [the same bug in `resync`](a-resync-copied-from-another-wrong-standby.md), which left this case.

**How it showed.** One standby had a wrong page that passed its checksums. A new node then gave the same wrong answer.

**Cause.** Every repair but an operator's resync took pages and digests from the idlest standby, on trust. That includes rewinds and catch-ups by pages.

**Fix.** `SpreadPages` takes digests only from the primary. A standby's page counts if it matches one, and otherwise the primary sends its own.
The earlier fix had ruled that out, since under load the two are of different positions. But such a page can simply be fetched again.
Where the primary has a damaged page, a standby is still trusted for that batch.

**Test.** `test_a_clone_gets_none_of_its_wrong_pages`.

**Cost.** The primary reads each page that is copied, though its link carries only those that differ. It sends scattered pages itself, as in most rewinds,
since digests are asked for by range. Neither was timed.
