# `GRANT TRIGGER` stored nothing

**Found by** the outside check of the operator's tools, on a shard that began with 0.4.0.

**Cause.** Grants went by the catalog's mark of the upgrade, and `node finish-upgrade` set only the shard record's.

**Fix.** The command sets both. A grant that names the privilege finishes the upgrade, as a first function does, or fails with `55000`.

**Test.** `tests/cluster/test_upgraded_definitions.py`.

**Cost.** None.
