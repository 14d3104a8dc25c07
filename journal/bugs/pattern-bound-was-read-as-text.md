# A bound such as {06} in a pattern was read as text

**Found by** the outside check of queries and built-in functions.

**How it showed.** `regexp_replace(card, '\d{06}', '******')` left the number whole.

**Cause.** Braces were passed to RE2, which takes a bound that it cannot read for text.

**Fix.** The translator reads each bound by PostgreSQL's rules, and escapes every other brace.

**Test.** `tests/differential/cases/pattern_bounds.sql`.

**Cost.** An index over a pattern that was misread must be built again.
