# At `REPEATABLE READ`, a qualified name gives `40001` for a newer namesake

**Open.** Found by the review of the manual's caveats. `nextval('books.ids')` fails if `public.ids` was made since the snapshot, and comes first on the `search_path`.

**Cause.** A draw gets only the sequence's oid. It asks whether the bare name has come to mean another, since it cannot tell how the statement wrote it.

**Why it stays.** The test could move to where a name is read. But there `'ids'::regclass` in a plain query would fail too, and a shared plan reads no name again. Leaving the test out would draw from the wrong sequence, where today a retry succeeds. Neither was built.

**Test.** `tests/known_issues/test_open_manual.py`, expected to fail.
