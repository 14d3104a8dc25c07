# Verification stopped at a backup that it might not read

**Found by** reading the manual against the brief.

**How it showed.** It checked nothing else, and left no report.

**Cause.** A refusal was taken for trouble with the whole repository.

**Fix.** The report names that backup, and the other checks run. None of its objects counts as damaged.

**Test.** `test_an_unreadable_backup_spoils_only_itself_and_its_child`.

**Cost.** None.
