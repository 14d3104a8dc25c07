# A ROLLUP turned wrong once it had been sent with another literal

**Found by** the outside check of queries and built-in functions.

**How it showed.** With `ROLLUP (to_char(day, 'YYYY-MM'), day)`, subtotals lost their period after the same text had come with `'YYYY'`, in other
sessions too.

**Cause.** Each literal that varies becomes a parameter of its own. The output then no longer equalled the key, and was computed from the column that
the set leaves out.

**Fix.** A statement with grouping sets is not run by its shape. Without sets, an output that misses its key is refused or has the same value.

**Test.** `FreshAnswerTest.ARollupKeepsItsKeysWhenTheirLiteralsVary`.

**Cost.** Such a simple query is planned each time.
