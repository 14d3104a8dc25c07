# The Java and Go examples destroyed money that an account paid to itself

**Found by** the outside check of clients, on 0.3.0.

**Cause.** Both chose debit or credit by comparing an account with the payer, so they never credited. Go's `Scan` also read `010` as 8. Their test paid only between two accounts.

**Fix.** Both apply the debit and the credit, whoever the accounts are. Go reads decimal numbers, and stops with an error at a bad line.

**Test.** `test_the_manuals_example_moves_just_what_it_was_asked_to`, for all four examples.

**Cost.** None. Programs copied from the two examples need the same change.
