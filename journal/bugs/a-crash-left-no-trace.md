# A crash left no trace in the log

The outside check of SQL killed nodes with several statements. Their logs just ended, since nothing handled a fatal signal.

A handler now writes the signal, the thread and its return addresses, and lets the signal end the process. Each thread has a second stack for that, so an overflow is reported too. An alarm ends the node if the report hangs.
It does not resolve names, which would need the heap. The package therefore keeps its table of symbols.

The test is `tests/cluster/test_crash_report.py`.
