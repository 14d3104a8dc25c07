# `timestamptz(x, 3)` gave `42883`

**Found by** `test_untyped_operands.py` within seeds 51018 to 51020. PostgreSQL has that function for its casts. A form that Tideline lacks should give `0A000`.

**Cause.** A type's name is taken for a cast only with one argument. With two it was sought among the functions.

**Fix.** The names of seven types for which only PostgreSQL has such functions give `0A000` with more than one argument.

**Not chosen.** An entry in the table of functions, which [hides the cast](a-refusal-hid-a-cast.md).

**A first try** also listed `bit`, which has such a function here. A comparison of 48,920 calls and operators with 0.5.0 showed that, and no other loss.

**Test.** `RefusalTest.ATypeCalledWithAPrecisionIsUnsupported`.
