# A parameter in a `DECLARE` was taken for a table

**Found by** the check of the fixes to SQL. `ADD COLUMN` gave `0A000` because an index's function read a parameter of the table's name.

**Cause.** Every word of a declaration after the first counted as a type.

**Fix.** Words after `:=` or `DEFAULT` do not.

**Test.** `StoredCallTest.AParameterInADeclarationIsNotTheTableOfItsName`.

**Cost.** None.
