# Salvage's statements failed for tables that refer to each other

**Found by** the outside check of getting data back.

**How it showed.** They gave `23503` in any order. So they did if `--where` left out a second parent.

**Cause.** The order assumed that foreign keys form no ring, and that each parent had been searched.

**Fix.** Tables are ordered by the keys of both moments. Those in a ring are filled by one statement, at whose end the keys are checked. A missing parent is a doubt.

**Test.** `tests/cluster/test_salvage_model.py` and `tests/cluster/test_salvage_doubts.py`.

**Cost.** One query for each foreign key of a table with lost rows.
