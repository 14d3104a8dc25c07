# A login that could not allocate the catalog ended the node

**Found by** the outside check of space and history, on 0.3.0. It needed no password.

**Cause.** Outside a statement, only SQL's own errors were caught.

**Fix.** The engine turns any exception of its own work into a refusal, here `57P03`. Whatever else cannot be allocated on a connection's task closes that connection alone.

**Test.** `ServerTest.LackOfMemoryEndsOnlyItsConnection`. The check's script passed before the fix, but only because its login found no room for a stack.

**Cost.** None.
