# A reload took a token that nobody can send

**Found by** the outside check of the operator's tools.

**How it showed.** After a reload with the two lines of `openssl rand -base64 64`, or a final blank, every command was refused.

**Cause.** Nothing checked that a token survives an HTTP header.

**Fix.** A reload refuses such an admin or monitor token. A start only logs `node.bad_token`, since the node can still save writes.

**Test.** `test_a_reload_refuses_a_token_that_nobody_can_send`.

**Cost.** None.
