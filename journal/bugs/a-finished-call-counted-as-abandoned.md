# A finished call to a folder counted as abandoned

The tests of the repository found it, once in a plain build and six times under the thread sanitizer. They waited for ever for abandoned calls to end.

The new deadline's loop did not run at all if a stop came just after the call began. So it never looked at an outcome that was already there, and counted a call that nobody would take off the count.

It now looks once more before it gives up. Every test that stops an archiver checks that count. It costs nothing.
