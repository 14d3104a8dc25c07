# A partition lost its own `NOT NULL`

**Found by** the outside check of tables and indexes. Its parent gained that constraint and lost it again, and the partition then took a NULL.

**Cause.** The catalog did not say whose the constraint was.

**Fix.** A partition's column notes that it is its own, when PostgreSQL would.

**Test.** `tests/differential/cases/partitions_and_not_null.sql`.

**Cost.** A constraint that both had before 0.6.0 counts as the parent's.

**Rejected.** A new field in the record: nodes of 0.5.0 would refuse the whole catalog during an upgrade. So the note goes into a map whose strange keys they ignore. Going by the constraint's name: an attached table keeps its name, but not its ownership.
