# Salvage overwrote a later link, and left others cleared

**Found by** the outside check of getting data back.

**How it showed.** A card that had since been moved to another account was moved back. Under a domain's default, no link came back.

**Cause.** A link counted as still cleared if any of its columns was. Defaults were read only from `pg_attrdef`.

**Fix.** Each column must hold what the foreign key left there, by its list of columns and by the domain's default too. Links that something else cleared are named as a doubt, and are left alone.

**Test.** `tests/cluster/test_salvage_model.py` and `tests/cluster/test_salvage_doubts.py`.

**Cost.** Links that an `UPDATE` cleared are put back by hand.
