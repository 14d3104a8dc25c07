# The manual's examples paid an account that did not exist

**Found by** the second outside check of clients. All four printed "paid", and the payer's money was gone. With an unknown payer they made money.

**Cause.** None looked at how many rows its `UPDATE` had changed.

**Fix.** Each rolls back and reports it, without a retry. Foreign keys in the manual's schema would also do, but people copy the loops without the schema.

**Test.** `test_the_manuals_example_refuses_an_account_that_does_not_exist`.

**Cost.** None.
