# `backup create --json` could print only two fields

**Found by** the check of the manual against its history.

**How it showed.** A command that could not read the repository printed only `id` and `state`. The manual had been changed to allow that.

**Cause.** The command looked the entry up itself.

**Fix.** The node sends the entry with its last progress.

**Test.** `test_a_command_that_cannot_read_the_repository_prints_the_whole_entry`.

**Cost.** None. A node of 0.3.0 sends none, and then the command looks it up as before.
