# A database name that was not UTF-8 got into tables

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** It broke others' reads of `pg_stat_activity`, and through `current_database()` made a table unreadable to drivers.

**Cause.** A login's settings were checked, and its database's name was not.

**Fix.** It is refused with `22021`, before the session is listed.

**Test.** `SessionLife.TheNameOfTheDatabaseMustBeText`.

**Cost.** None.
