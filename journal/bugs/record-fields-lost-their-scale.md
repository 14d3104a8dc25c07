# A record's fields lost their scale, length and domain

**Found by** the outside check of functions, procedures and triggers.

**How it showed.** `r.amount := r.amount / 3` did not round to the cent, so a split of 100.00 posted 99.99.

**Cause.** A row held only the type of each field. For a declared row the rest came from the catalog, and for a `record` from nowhere.

**Fix.** A record's value now carries each field's modifier and domain. Keeping them beside the variable was the first idea, but they would have been
lost when a record is returned or nested. Records are never stored, and rows of a declared type are packed as before.

**Test.** `tests/differential/cases/record_fields.sql`.

**Cost.** Twelve bytes in memory for each such field.
