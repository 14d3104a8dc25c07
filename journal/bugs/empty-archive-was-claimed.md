# A pulse claimed log of an empty archive

A restored shard's log begins at its target. Its archiver reported that position as archived before it had stored anything, and the first pulse repeated it.
If a single node crashed within that `archive_interval`, it found an archive that ended before its pulse, took that for lost log, and never led again.

The archiver now reports nothing until the archive holds some log, as in a new shard. Excusing such a pulse when it is read was the other way, but a reader cannot tell it from a real loss of all log.

Power cuts during a restore on demand found it, though a plain restore did the same.
