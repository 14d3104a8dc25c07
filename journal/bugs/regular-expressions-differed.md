# Two regular expressions differed from PostgreSQL's

**Found by** the outside check of queries, on 0.3.0: `~*` took the Kelvin sign for a `k`, and `\s` missed the vertical tab. The long s is folded likewise.

**Cause.** RE2 folds by Unicode, and has Perl's old `\s`.

**Fix.** `\s` and `\S` are rewritten to `[:space:]`. Under `~*` the two characters are replaced in the text by neighbours that no pattern can name.

**Test.** `tests/differential/cases/patterns.sql`.

**Cost.** `~*` searches its text for the two. An index on such a match over these characters must be built again.
