# The common functions

## The problem

No public ledger's schema loaded, and each migration tool stopped at one catalog function. Most of what they
missed were plain functions for JSON, arrays, text, dates and formatting.

## Decisions

- **Rows without a row type.** `json_agg(t)` needs a whole row. A composite type would touch every codec, so the binder
  hands the row's fields to the functions that build JSON. It cannot tell a missing row of an outer join from one of NULLs
  unless a column is `NOT NULL`, and refuses the rest.
- **Records in `FROM`.** The older way opens one set for each column, and so evaluates the arguments several times. `json_each`
  and `json_to_recordset` give one packed value, from which a projection takes the columns.
- **`jsonb` edits are splices,** since the text is in normal form already.
- **Captures.** RE2 and PostgreSQL agree on the longest match, but not always on a group's part. They must agree when the pattern has
  no alternative and no repeated group. We considered matching twice with opposite preferences; that is no proof, so the rest is refused.
- **A join that never hashed.** It builds its table for as long as its probes have taken, but did not time their opening, where
  a grouping does all its work. The reconciliation of 10,000 accounts was reported at 30 s, and now took 0.86 s; with `MATERIALIZED` it took 0.37 s.

Random patterns found wrong guesses of ours: `FM` keeps the blanks of `PR` beside `PL`, and a zone's own abbreviation has a meaning
even in years when the zone did not use it. Timestamp input had that fault too, and read `CDT` in Shanghai as Chicago's. Both now take the zone's latest use before that time, or else its first.

## Speed

`bench/sql_functions.py`, in milliseconds, the best of three runs. Small is 50,000 rows of five items, and large one row of 100,000.
The machine was heavily overloaded, and PostgreSQL's own figures moved by up to 2.4 times between runs. In the last six lines the large run has only one row to work on.

| | Tideline, small | PostgreSQL, small | Tideline, large | PostgreSQL, large |
|---|--:|--:|--:|--:|
| jsonb_set | 12.9 | 37.3 | 1.7 | 22.1 |
| jsonb_strip_nulls | 23.5 | 40.0 | 11.2 | 14.9 |
| jsonb_each | 34.2 | 141.0 | 16.1 | 27.3 |
| jsonb_to_record | 28.3 | 58.6 | 1.1 | 2.2 |
| jsonb_object_agg | 84.3 | 185.3 | 47.2 | 117.2 |
| row_to_json | 36.4 | 59.9 | 8.1 | 29.5 |
| to_jsonb of a row | 105.0 | 75.0 | 46.0 | 36.3 |
| arrays | 39.9 | 57.4 | 45.8 | 69.8 |
| format | 25.3 | 44.3 | 6.7 | 14.1 |
| translate | 41.8 | 288.3 | 30.2 | 99.6 |
| regexp_replace | 31.5 | 97.0 | 16.9 | 64.5 |
| digest, base64 | 58.8 | 56.3 | 26.4 | 35.1 |
| date_part | 19.0 | 9.3 | 0.7 | 0.2 |
| to_char of a time | 14.6 | 26.3 | 0.7 | 0.1 |
| to_timestamp | 7.9 | 15.5 | 0.8 | 0.1 |
| to_char, to_number | 18.0 | 28.1 | 1.1 | 0.4 |
| lag | 47.8 | 52.1 | 3.3 | 0.2 |
| sum of 100 rows | 21.1 | 29.1 | 0.6 | 0.4 |

The first run had three gaps. These changes were measured together:

| Gap | Before | After | Change |
|---|--:|--:|---|
| `jsonb_to_record`, large | 31.5 | 1.1 | A search in `jsonb` ends at its key, and strings are skipped with `memchr` |
| `to_jsonb` of a row, small | 159 | 105 | Members are written in place, and sorted only if they are out of order |
| Sum of 100 rows, small | 46 | 21 | Exact sums take back the rows that leave the frame |

`date_part` still takes twice PostgreSQL's time; it looks its unit up for each row.
