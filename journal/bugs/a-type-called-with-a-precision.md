# `timestamptz(x, 3)` gives `42883`

**Open.** Found by `test_untyped_operands.py` within seeds 51018 to 51020. PostgreSQL has that function for its casts. A form that Tideline lacks should give `0A000`.

**Cause.** A type's name is taken for a cast only with one argument. With two it is sought among the functions.

**Fix.** None was tried, since it was found after the last fixes.

**Test.** `tests/known_issues/test_open_small_differences.py`, expected to fail.
