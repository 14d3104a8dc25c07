# Temporary files took the log's descriptors

**Found by** the outside check of limits, on 0.3.0: 350 sessions with a spilled cursor and deferred checks each, under a limit of 1,024 files. The primary could not open its next segment, and aborted.

**Cause.** Connections were limited to half of the descriptors, and temporary files not at all.

**Fix.** They may have a quarter. The next is refused with `53000`.

**Test.** `FewFilesTest.TemporaryFilesTakeAQuarterOfTheDescriptors`.

**Cost.** That refusal. The package allows 1,048,576 files.
