# Planning without statistics

**Problem.** A ledger's statements are prepared once, often while the tables are empty, and then run for
weeks. Audits join tables of any size. Statistics would have to be gathered on 2 TB, replicated, and would
still leave cached plans stale.

**Choice.** Plans depend on the schema alone, and the decisions that need sizes are taken while running.
This was reasoned; no planner with statistics was built to compare.

Figures marked *busy* come from a 32-core machine with a load average of 30 to 90. They show direction, not
size. The others come from an idle one.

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
same as text 6.6 us, and the ledger's five-statement payment 8.1 us. Reading text is cheap enough beside a round
trip that we did not replace literals by parameters to reuse plans.
