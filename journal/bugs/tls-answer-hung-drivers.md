# Over TLS, psycopg waited for ever for the end of some answers

**Found by** the tester of the operator's tools, with no fault at all. With libpq 15, 14 of 199 sizes of a result never returned, and their transactions stayed open. With libpq 18.6 none hung.

**Cause.** Records held up to 16 KiB, as in 0.3.0. That libpq makes room for 8 KiB before it reads, so the rest of an answer's last record can stay inside OpenSSL.
A driver that waits for the socket, as psycopg does, is then never woken. PostgreSQL sends through a buffer of 8 KiB, and did not show it.

**Fix.** No record holds more than 8 KiB. Several still share a system call.

**Test.** `test_an_answer_of_any_size_ends`. The other tests of drivers connect without TLS, and those with TLS have small answers.

**Cost.** Twice the records, also between nodes, at 22 bytes and one call of OpenSSL each. It was not measured.
