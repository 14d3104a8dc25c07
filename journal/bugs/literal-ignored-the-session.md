# A literal `AT TIME ZONE 'IST'` was hours off

**Found by** the outside check of queries, on 0.3.0. In Asia/Kolkata a column was converted by India's time and an equal literal by Israel's. A constant float likewise ignored `extra_float_digits`.

**Cause.** Constants were folded in an environment without settings.

**Fix.** They are folded in the session. Plans were already kept apart by these settings. Defaults and checks are no longer folded at loading, so they follow the session too.

**Test.** `tests/differential/cases/settings_in_expressions.sql`.

**Cost.** None.
