# A key that cannot delete left its leases standing

**Found by** the outside check of the operator's tools, as a lead. A test then showed it.

**How it showed.** After each copy of a backup, its lease held back the second repository's expiry for 15 minutes, and put off its verification.

**Cause.** A lease could be ended only by removing it.

**Fix.** If that is denied, the reader stores an object that says that the lease has ended. Expiry removes both.

**Test.** `KeyWithoutDelete.EndsItsOwnLeaseAndNoOther`.

**Cost.** One more empty object for each lease, until the next expiry.
