# A view's text called a later overload, or had a constant rounded

**Found by** the outside check of clients and guards. `REFRESH` ran a plain role's later `fee(int)` as the view's owner. A dumped view called it too once loaded. A reader's `extra_float_digits` changed a constant, and showed hidden rows.

**Cause.** A view keeps the oids of its functions, but `REFRESH` and `pg_get_viewdef` went through names alone. Its constants were printed with the reader's settings, and parsed again.

**Fix.** `REFRESH` binds the query as a reader of a plain view does. A definition casts each argument of an overloaded function to its parameter's type. Constants are printed with all their digits.

**Test.** `LaterOverloadTest.*` and `StoredMeaningTest.AReadersSettingsDoNotRoundTheConstantsOfAView`.

**Cost.** None.

**Rejected.** Storing the casts when the view is made. That would not help views that exist.
