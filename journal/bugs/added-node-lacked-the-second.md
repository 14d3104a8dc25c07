# A node that was added later led without the second repository

**Found by** the outside check of operations.

**How it showed.** The second got nothing more, and its metrics vanished, so no alert could fire.

**Cause.** `node add` writes from the folder of `init`, which the manual did not say to change. Only a primary's lack was noticed, and only by the command `status`.

**Fix.** `node add` and `node replace` refuse such settings. Any node that sees a pin for a second, and has none, raises a concern. If it leads all the same, nothing expires, so the second can catch up.

**Test.** `test_no_node_is_added_from_settings_that_lack_the_second` and `test_a_standby_without_the_second_is_named_before_it_leads`.

**Cost.** One listing for each look at the repository.
