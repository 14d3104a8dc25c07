# Salvage took names for identity

**Found by** the outside check of getting data back. The change of type came from reading the code.

**How it showed.** After `amount` was renamed and a new `amount` added, the statements put cents into the column of euros. After a table was renamed and made again, 40 of 100 lost rows were left out. After `TYPE ... USING amount * 100`, the old units came back. Each exited 0.

**Cause.** The past's names were used on today's tables.

**Fix.** `TableMatch` follows a table by OID, and its columns by number and type. Where the old rows may not fit, they are stored, the difference is printed, the statements are only comments, and the exit code is 1.
A conversion that keeps the type has [an entry of its own](salvage-put-old-units-back.md).

**Test.** `tests/cluster/test_salvage_model.py` and `tests/cluster/test_salvage_doubts.py`.

**Cost.** A harmless widening that rewrites the table also counts as a difference.
