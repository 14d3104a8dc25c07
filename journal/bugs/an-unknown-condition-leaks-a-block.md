# A body that names an unknown condition leaked a block

**Found by** the leak checker in [the long runs](../checks-0.6.0.md).

**How it showed.** Each 30,000 refusals of `RAISE no_such` or `EXCEPTION WHEN no_such` grew a node by 950 KiB. That is 32 bytes each, the least that `malloc` gives for one byte.
A syntax error, an unknown variable and a sound body left it level.

**Cause.** The parser asks libpg_query whether it knows a condition, by parsing a `RAISE` of it. After an error, `pg_query_parse_plpgsql` returns without freeing the empty `stderr_buffer` of its first parse.

**Fix.** The linker sends that parse through a wrapper, which frees the buffer at once. Ordinary statements do not pass through it.

**Not chosen.** Our own list of conditions, which would repeat the library's. Catching the library's error here, which needs its `longjmp` and its memory contexts.

**Test.** `ConditionNames.AnUnknownOneCostsNoMemory`. It counts the heap's bytes, which vary less than a node's resident memory.
