# JSON could be built deeper than it can be read, and then killed the node

**Found by** the outside check of queries and built-in functions.

**How it showed.** `jsonb_path_query_array`, applied 250,000 times, made a value whose comparison overflowed the stack. A value just past the limit
could be stored, and its dump did not load.

**Cause.** That function did not go through `json_result`. The builders of `json`, such as `json_agg`, had no check at all.

**Fix.** All go through `json_result` or `check_json_depth`. The walks that recurse also stop with `54001`, for values that are stored already.

**Test.** `JsonDepthTest`.

**Cost.** A result of type `json` with a thousand brackets or more is read once again.
