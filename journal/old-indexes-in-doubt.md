# Old indexes are doubted, and then settled by the primary

Four fixes changed what an immutable expression gives. Tests that upgrade from 0.5.0 showed missed rows, duplicates and `XX001`. The options were weighed against the code, and only the last was built.

| Option | Outcome |
|---|---|
| Undo the fixes | Brings back unmasked card numbers and unrounded amounts |
| Keep the old meaning for old indexes | A query and an index would disagree on one function, so the index could never be read. The lexer, the patterns and PL/pgSQL would each keep two behaviours |
| Rebuild before the node takes writes | One large table would hold up the whole shard |
| Rebuild every index that calls a function | Stops writers for indexes that are nearly all right |
| Check all while writes go on | A unique index whose meaning has changed admits duplicates meanwhile |
| Doubt by the words of the bodies, in two grades | Chosen. Writers wait only where the meaning may have changed |

The mark of a settled index lies where 0.5.0 ignores it, so that the upgrade can go node by node. But 0.5.0 could lead again, and write old entries under a valid mark. Of these remedies too, only the last was built.

| Option | Outcome |
|---|---|
| Rebuild only once every member runs 0.6.0 | Writers are refused for as long as one member is away, and an index that 0.6.0 creates has the same flaw |
| Note each timeline that 0.6.0 leads, and doubt again after a gap | A primary that dies before its note causes a rebuild, long after any upgrade. Standbys of 0.5.0 still read the new entries |
| Store the expressions so that 0.5.0 cannot parse them | Chosen. It already serves reads of such a table and refuses writes. That costs only while it leads |

The malformed bound `{1, 2}` went the other way, since it now is an error and has no new meaning. Loading escapes it, so it stays text, and no new definition may have one.
