# A resumed FETCH read whichever cursor had its name

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** `FETCH ALL` under a row limit, then `CLOSE` and `DECLARE` of the same name, then another Execute: values were read as another type, and the node died. Any role could do it.

**Cause.** The `FETCH` looked its cursor up by name for each row, with the columns of the first.

**Fix.** It takes all its rows at its first step, as in PostgreSQL, so no portal points to another between requests. Kept rows without columns no longer pass for the end.

**Test.** `PortalTest.ASuspendedFetchOutlivesItsCursor`.

**Cost.** The rows of a `FETCH` under a row limit are kept, on disk if need be.
