# COPY did not warn of ambiguous dates once a SET DateStyle was undone

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** After `ROLLBACK`, `RESET` or the end of a `SET LOCAL`, `03/04/2024` was loaded as March with no warning.

**Cause.** That the session had chosen an order was a flag beside the settings, which nothing undid.

**Fix.** It is part of each setting's value, and so is undone with it.

**Test.** `SessionLife.AnOrderOfDatesThatWasUndoneIsNoLongerChosen`.

**Cost.** None.
