# `tideline log` named the wrong table after a rollback

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** An insert into `refunds` in the abandoned history was listed as one into `payouts`.

**Cause.** Today's catalog named a tree's number, which the new history had given again.

**Fix.** With `--timeline`, the command first finds the trees that were made after the fork, and shows those by number.

**Test.** `test_the_log_of_an_abandoned_history_does_not_borrow_todays_names`.

**Cost.** It reads the abandoned part of the log once more.
