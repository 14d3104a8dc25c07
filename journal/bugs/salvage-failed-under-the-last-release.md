# Salvage failed while a node of 0.5.0 led

**Found by** the check of the operator's tools, before the release.

**How it showed.** "column t.tideline_version does not exist", during an upgrade.

**Cause.** The fix for keys that were inserted again needed that column.

**Fix.** The command tries the column first. Without it, it compares contents, and a changed row is doubtful.

**Test.** `tests/cluster/test_salvage_doubts.py`.

**Cost.** More doubtful rows during an upgrade.
