# A plain repository could not move to an encrypted one

**Found by** the outside check of the operator's tools.

**How it showed.** After the swap that the manual describes, no node started.

**Cause.** The settings refused any plain second beside an encrypted first.

**Fix.** Only beginning such a second is refused.

**Test.** `test_a_plain_repository_may_be_second_to_its_encrypted_successor`.

**Cost.** A missing key now shows in `status`, and no longer at the node's start.
