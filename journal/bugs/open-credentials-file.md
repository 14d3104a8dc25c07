# An S3 credentials file could be open to all

**Found by** the outside check of clients, on 0.3.0.

**How it showed.** Requests were signed with a key from a file of mode 0666.

**Cause.** That setting was a plain path, and not among the secrets.

**Fix.** It is checked as the TLS keys are.

**Test.** `test_a_credentials_file_must_be_closed_to_others`.

**Cost.** A node with such a file does not start until its mode is put right.
