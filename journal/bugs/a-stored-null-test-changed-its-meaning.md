# A stored test of a composite for NULL became one of its fields

**Found by** the outside check of tables and indexes. With `r IS DISTINCT FROM NULL` in a check, an index or a trigger, a value with a NULL field got the opposite answer.

**Cause.** That form binds to the plain test for NULL, which was written out as `IS NOT NULL`. For a composite, that text means something else.

**Fix.** It is written out as it was given.

**Test.** `StoredMeaningTest.ATestOfACompositeForNull...`. `test_stored_schemas.py` compares random stored expressions with the same in a query.

**Cost.** None.

**Rejected.** Binding each stored text again, and demanding the same tree. Harmless casts make trees differ, so valid schemas would be refused.
