# A check kept the old default of an argument

**Found by** the outside check of functions and triggers. After `CREATE OR REPLACE` lowered a limit, `CHECK (within_limit(amount))` admitted a row for which it was false.

**Cause.** Defaults are filled in when a call is bound, and the stored text has them.

**Fix.** Changing a default is refused while a stored call has its value in that place. A statement that stores a call while the default changes is made again, or gives `40001` under an old snapshot.

**Test.** `StoredMeaningTest.ADefaultArgument...`.

**Cost.** PostgreSQL accepts the change. Here the check must be dropped and made again, even if it had spelled the same value out.

**Rejected.** Storing calls without their defaults. The texts that exist do not tell which arguments were written, so they would still need the refusal.
