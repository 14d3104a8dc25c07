# A body that names an unknown condition leaks a block

**Open.** Found by the leak checker in [the long runs](../checks-0.6.0.md).

**How it shows.** Each 30,000 refusals of `RAISE no_such` or `EXCEPTION WHEN no_such` grew a node by 950 KiB. That is 32 bytes each, the least that `malloc` gives for one byte.
A syntax error, an unknown variable and a sound body left it level.

**Cause.** The parser asks libpg_query whether it knows a condition, by parsing a `RAISE` of it. By reading, that library loses a block when it says no.

**Fix.** None was tried.

**Test.** `test_a_body_with_an_unknown_condition_costs_no_memory`, which is expected to fail.
