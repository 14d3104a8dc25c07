# JDBC's `CallableStatement` failed

**Found by** the outside check of functions and triggers. A call with a result gave `42883`.

**Cause.** The driver passes a parameter of type `void` for each result, and they counted as arguments.

**Fix.** A function call leaves them out, and `CALL` takes them as untyped.

**Test.** `calls` in `tests/clients/Features.java`, beside PostgreSQL.

**Cost.** None.
