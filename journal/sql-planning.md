# Planning without stored statistics

**Problem.** A ledger's statements are prepared once, often while the tables are empty, and then run for
weeks. Audits join tables of any size. Statistics would have to be gathered on 2 TB, replicated, and would
still leave cached plans stale.

**The first choice** was that plans depend on the schema alone, and that what needs sizes is decided while running. It failed on real
applications. It took every equality to pick out a hundred rows, and their indexes begin with a tenant or a status that nearly all
rows share. A lookup by primary key then read the whole tenant.

**The choice now** is to count in the trees themselves, with the statement's values, and to keep each count as an assumption that is
tested before the plan runs again. A count reads the two edges of a range, so it costs the same at any size and is never stale.

| Option | Judgement |
|---|---|
| Statistics, as PostgreSQL keeps them | They need gathering and replicating, and are wrong for a queue or a new tenant until the next time |
| Build every plan, and choose or race as the scan opens | Right for each outer row too. But locks, helper threads and the sort above all hold on to one scan, and join orders multiply |
| Count while planning, and plan again | Chosen. Operators stay as they were. Where a value comes from another row, three sampled keys stand in for it |

Only the last was built; the others were judged by reasoning. A statement that unique keys keep cheap skips all counting, so a payment's
plan has no assumptions.

Figures marked *busy* come from a 32-core machine with a load average of 30 to 90. They show direction, not
size. The others come from an idle one.

## Counting, against 0.2.1 and PostgreSQL

The five statements of the report, on a million rows of one tenant, in milliseconds. One run each, busy. The first two commit.

| | Two keys | Transfer | Selective index | Page by key | `OR` |
|---|--:|--:|--:|--:|--:|
| 6eb3df9 | 543 | 580 | 191 | 167 | 196 |
| 1e500df | 3.8 | 3.8 | 0.47 | 0.19 | 0.23 |

`bench/plans.py` has those and 42 variations, written after the planner. Its first run found one cliff: two rows tested against
`IN (a large subquery)` took 78 ms against 0.4. Such an `IN` now probes first. Scans under a view had no helpers, skipping through an
index was not tried on a small table, and a hash table was finished although it had spilled and would not be used. Those were mended too,
so the variations are no longer untuned.

Below is the best of 15 at 926dbb4, in milliseconds, with a load average of 70 on 32 cores. Each system has a synchronous standby, which
a read on Tideline's primary must ask. Times under a millisecond differed up to fourfold between runs, on both systems, so they show only that
there is no cliff. The median ratio to PostgreSQL is 0.97 on the small tables and 1.02 on the large.

On the large, 39 of 47 are within twice PostgreSQL's time. 6 of the others are under half a millisecond. Two miss for a reason, in
every run: a correlated `NOT EXISTS` probes on one thread, and `EXCEPT` hashes and sorts on one.

| | Tideline, 50,000 rows | PostgreSQL | Tideline, 1,000,000 | PostgreSQL |
|---|--:|--:|--:|--:|
| Two keys beside a tenant | 0.11 | 0.07 | 0.05 | 0.14 |
| Transfer from VALUES | 0.06 | 0.13 | 0.06 | 0.13 |
| Selective index beside a wider | 0.11 | 0.08 | 0.16 | 0.05 |
| Page by key | 0.10 | 0.11 | 0.12 | 0.11 |
| OR beside a status | 0.14 | 0.10 | 0.12 | 0.08 |
| Small tenant, wide range | 0.10 | 0.11 | 0.07 | 0.08 |
| Rare status beside a tenant | 0.11 | 0.11 | 0.12 | 0.06 |
| Common status, newest first | 0.11 | 0.06 | 0.07 | 0.09 |
| Sum of the large tenant | 2.9 | 3.7 | 61.3 | 56.2 |
| Narrow range beside a tenant | 0.10 | 0.11 | 0.11 | 0.17 |
| Two lists | 0.19 | 0.09 | 0.28 | 0.13 |
| List of pairs | 0.15 | 0.09 | 0.32 | 0.12 |
| Second column of an index | 0.13 | 0.04 | 0.18 | 0.09 |
| Page by two columns | 0.09 | 0.16 | 0.16 | 0.13 |
| Order by more than the index | 0.09 | 0.09 | 0.14 | 0.07 |
| Index on an expression | 0.06 | 0.10 | 0.14 | 0.05 |
| Prefix, from the index alone | 0.06 | 0.08 | 0.08 | 0.07 |
| Transfer from arrays | 0.06 | 0.20 | 0.06 | 0.13 |
| Join from the selective side | 0.10 | 0.11 | 0.14 | 0.21 |
| Join from the other side | 0.10 | 0.19 | 0.17 | 0.22 |
| Join from a small table | 0.24 | 0.35 | 0.34 | 0.22 |
| Outer join that is inner | 0.19 | 0.11 | 0.08 | 0.21 |
| Join, newest first | 0.21 | 0.13 | 0.11 | 0.71 |
| IN a small subquery | 0.29 | 0.19 | 0.13 | 0.14 |
| IN a large subquery | 0.10 | 0.18 | 0.08 | 0.20 |
| EXISTS a small table | 0.28 | 0.18 | 0.15 | 0.14 |
| EXISTS beside a tenant | 0.67 | 0.25 | 0.48 | 0.19 |
| NOT EXISTS over all | 26.6 | 7.9 | 485 | 166 |
| Last of each, LATERAL | 0.23 | 0.25 | 0.34 | 0.34 |
| Newest of a tenant | 0.11 | 0.11 | 0.19 | 0.22 |
| Prepared for another tenant | 0.13 | 0.08 | 0.06 | 0.08 |
| Prepared, optional filters | 0.08 | 0.06 | 0.06 | 0.05 |
| Prepared, partial index | 0.07 | 0.04 | 0.10 | 0.12 |
| Prepared, long array as a filter | 3.8 | 4.5 | 33.6 | 113 |
| View, by key | 0.14 | 0.22 | 0.12 | 0.15 |
| View, first rows | 0.19 | 0.14 | 0.17 | 0.88 |
| View, all rows | 11.3 | 22.7 | 160 | 179 |
| Grouped view, joined | 0.29 | 25.6 | 0.24 | 449 |
| Grouped view, all rows | 11.5 | 26.4 | 306 | 671 |
| UNION ALL view | 0.23 | 0.07 | 0.12 | 0.09 |
| WITH, read once | 0.13 | 0.04 | 0.11 | 0.07 |
| WITH, read twice | 5.6 | 24.9 | 104 | 356 |
| WITH RECURSIVE, to the root | 0.08 | 0.16 | 0.14 | 0.12 |
| WITH RECURSIVE, a whole tree | 5.9 | 9.0 | 206 | 166 |
| WITH, take a job | 0.07 | 0.12 | 0.17 | 0.12 |
| WITH, move rows | 1.0 | 0.95 | 14.5 | 18.7 |
| EXCEPT | 14.2 | 7.6 | 263 | 88.9 |

## When a join stops probing

A join starts with index probes and fills a hash table on the side. The test joins two tables of 2.2
million rows, each ten times the cache (`bench/sql_size.py`).

| Pace of filling | Time |
|---|--:|
| 16 rows for each probe | 34.7 s, busy |
| For as long as the probes have taken | 7.7 s |

The fixed ratio assumed that a probe costs about a microsecond. Out of the cache it is a disk read, and
140,000 of them were made before the table was complete. Pacing by time needs no such assumption.

A table that outgrows memory becomes one sorted run, and the remaining outer rows are sorted to match. We
chose that over partitioned hashing because one sorter then serves sorts, groups, joins, IN lists and index
builds, and because skewed keys need no special case.

## The audit

`accounts JOIN postings ... GROUP BY`, over 2 million postings.

| Version | Time |
|---|--:|
| General-purpose hash tables, with each accumulator on the heap | 2,917 ms, busy |
| A group in one block; 16 rows read ahead and prefetched; scan and join on helper threads | 600 ms, busy; 306 ms idle |
| PostgreSQL 18 | 1,670 ms |

The wrong guess was that interpreting expressions would dominate. The profile put 65% in two hash lookups,
which between them took nine dependent cache misses for each row.

Helpers hand back rows in the scan's order and do not aggregate. That keeps results repeatable, floating-point
sums included, and needs no merging of accumulators. The price is that one thread still sees every row: a
plain sum is only 1.4 times as fast as PostgreSQL's.

## Short statements

`bench/micro/sql_statements`, with storage included but no network: a prepared point read takes 0.73 us, the
same as text 6.6 us, and the ledger's five-statement payment 8.1 us. With counting, and busy, the point read takes 0.82 us prepared, 1.27 us as an
unnamed statement and 7.6 us as text. Reading text is cheap enough beside a round
trip that we did not replace literals by parameters to reuse plans. It would also change which errors constant folding raises.

## Two cliffs

On a million rows and a busy machine, three runs of each release in turn. Each change serves only its own row.

| Statement | 0.3.0 | Now | Change |
|---|---|---|---|
| A `date` column against `now()` or `date_trunc` | 124 to 551 ms | 0.1 to 2.1 ms | The comparison implies a range in the column's own type, which only the index uses |
| One row through ten stacked views that each join | 370 to 655 ms; once, making the views passed 5 s | 0.6 to 6.6 ms | A query keeps its estimates by what was asked |

Casting the bound to a date would have missed rows where a zone skips a day or sets its clocks back across midnight. So the range takes the
least and the greatest offset within two days, and the comparison as written is still tested.

The wrong guess for the views was that building both a probe and a hash table at each level would double the plan too. With
kept estimates, 14 levels took under a millisecond, so that was left alone.
