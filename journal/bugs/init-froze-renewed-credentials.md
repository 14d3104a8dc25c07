# `init` froze credentials that were to be renewed

**Found by** the outside check of the operator's tools. Archiving stopped when the first temporary key lapsed.

**Cause.** `init` copies each file that a setting names into the nodes' secrets, and did so with `s3_credentials_file`.

**Fix.** That setting keeps its path. **Test.** `test_init_leaves_credentials_where_they_are_renewed`. **Cost.** The file must be on every machine.
