# A row was rounded before it was compared

**Found by** the outside check of queries and built-in functions.

**How it showed.** `DELETE ... WHERE leg = ROW(1.005, 'EUR')` deleted the row that held 1.01.

**Cause.** A comparison used the cast of an assignment, with the scales, lengths and domains of the fields. So did the array that `IN` makes of its
list.

**Fix.** `row_to_compare` gives the fields only their types. Such a row is stored and shown without a cast, since that would round it when the text is
bound again. `IN` compares rows one by one. Leaving the row a plain record would have been simpler, but an index on the column would no longer serve.

**Test.** `tests/differential/cases/rows_compared.sql`.

**Cost.** A check or an index predicate that 0.5.0 stored has the cast in its text, and keeps that meaning.
