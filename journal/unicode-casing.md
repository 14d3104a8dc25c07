# Text is cased as in Unicode, by a rule that the shard stores

**Problem.** Only ASCII had cases. A dump from a UTF-8 locale loaded in silence; `ILIKE` then missed `MÜLLER`, and a unique index on
`lower(name)` admitted `Müller` beside it. Changing the rule under an existing shard would spoil such indexes.

**The rule is a record of the catalog,** written with the first role. A setting could differ between nodes, and a restore would not carry it.
A shard without the record keeps ASCII. 0.4.0 refuses a catalog that has it, which is right: it would write wrong entries.

| Library in Debian 12 | Unicode | For or against |
|---|---|---|
| **ICU 72** | 15.0 | Has every property that PostgreSQL uses, and each character's age |
| utf8proc 2.8 | 15.0 | Not tried. It has general categories, but PostgreSQL's `alpha` is the property Alphabetic |
| libunistring 1.0 | 14.0 | Not tried. Older |
| glibc's `C.UTF-8` | The machine's | Not tried. It could differ between nodes |

**A newer library.** Characters younger than 15.0 are treated as unassigned, also as the target of a mapping. A library of another version must
also match two digests of all answers, one for cases and one for classes, or text outside ASCII is refused with `0A000`. Both take 0.2 s together, once.
Built against ICU 78, the cases matched and the classes did not: Unicode 16 made some old marks alphabetic. So age alone would not have been enough.
`casing_test.cpp` fails on such a build, which tells whoever ports it to pin those answers.

**`COLLATE "C"` had been dropped,** as it meant nothing. Now it decides the answer. Refusing it would break dumps and `ORDER BY x COLLATE "C"`.
So the collation travels in `Type`, which already passes through subqueries, views and unions, and `finish` derives it for each node.
It is stored only on a shard with Unicode, so an old shard's records stay readable by 0.4.0. Two explicit collations that conflict are the error `42P21`. The binder tests that, not `finish`, since the planner puts a view's expressions into its reader's. `"C"` and `"POSIX"` are one collation here, and an old shard has only one, so those never conflict.

**Regular expressions.** RE2's folding joins the Kelvin sign to `k`, and its classes are ASCII or follow its own tables. The pattern is now rewritten, with cases and classes spelt out.
A whole class has some 700 ranges, and `\w{1,255}` repeats it, so we did not try that. A class gets only those members that occur in the texts seen so far,
and is compiled again when a new character comes.

**Cost.** Milliseconds for a scan of 300,000 short names, best of five, in two rounds on a crowded machine. 0.4.0's answers outside ASCII were the wrong ones.

| | `lower` | `ILIKE` | `~*` |
|---|--:|--:|--:|
| ASCII, 0.4.0 | 86, 87 | 137, 115 | 109, 103 |
| ASCII, now | 77, 86 | 163, 103 | 123, 111 |
| With umlauts, 0.4.0 | 85, 80 | 125, 100 | 88, 79 |
| With umlauts, now | 143, 120 | 205, 190 | 121, 106 |

**Tests.** `tests/differential/cases/casing.sql`, and `test_casing.py`, which compares over 15,000 characters with PostgreSQL 18 and upgrades and restores an old shard.
