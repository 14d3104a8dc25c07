# Nodes started although their new second repository had no key

**Found by** the outside check of backups.

**How it showed.** Beside an encrypted first, the second got nothing. Only `status` said so, where 0.5.0 refused to start.

**Cause.** The refusal had left the settings, since a plain repository may be second to its encrypted successor.

**Fix.** A node refuses to start if the place answers that it holds no repository, and the node has never known one there.

**Test.** `test_a_plain_repository_may_be_second_to_its_encrypted_successor`.

**Cost.** Such a start waits up to 5 s for the place. If that is silent, the node starts, and still begins nothing there.
