# An enum with 100,000 labels could not rename one

**Found by** the outside check of limits, on 0.3.0.

**Cause.** The test for room ran for every new text of a label.

**Fix.** It runs only when a label is added.

**Test.** `EngineTest.ALabelOfAFullEnumCanBeRenamed`.

**Cost.** None.
