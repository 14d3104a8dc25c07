# A prepared query of the past took today's types

**Found by** the outside check of clients and guards.

**How it showed.** Under `tideline.as_of`, a sum changed at its sixth run, when psycopg prepares it. A timestamp was read as a date, which the column
had become since.

**Cause.** A statement that is prepared under an old snapshot gets the newest types once its transaction has ended. But in the past, the next
transaction is just as old. A statement that was prepared in the present kept its types in the past too.

**Fix.** A statement remembers its moment and the types that the client gave. Under another moment it is prepared again. If the client was told other
types, it gets the error on which drivers prepare anew.

**Test.** `FreshAnswerTest.AStatementHasTheTypesOfTheMomentThatItReads`.

**Cost.** None.
