# A former owner kept its rights

**Found by** the outside check of clients, on 0.3.0: after `GRANT ALL` to a table's owner and `OWNER TO` another, the first could still write.

**Cause.** The grant was stored under the owner's oid, and no change of owner moved it.

**Fix.** Every change of owner goes through `give_to`, which hands that entry to the new owner.

**Test.** `tests/differential/cases/owners.sql`.

**Cost.** None. Entries that earlier changes of owner left behind stay, and show in `relacl`.
