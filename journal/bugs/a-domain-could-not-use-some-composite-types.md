# A domain's check could not use some composite types

**Found by** reading how the catalog loads, for [the oids of composite types](asyncpg-could-not-send-nested-rows.md). Of 30 equal domains, the last four gave `0A000`. So a dump could fail to load by chance.

**Cause.** A domain was bound as soon as its record was read. Records come in the order of the lowest byte of their oids, so the composite type might not be there yet.

**Fix.** Domains are bound once all types are read.

**Test.** `tests/differential/cases/domains_with_rows.sql`.

**Cost.** A node of 0.5.0 cannot use a domain that it would have refused.
