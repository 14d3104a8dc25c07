# A cut-off standby held its consumers

- **Found by** the outside check of clients and connectors.
- **How it showed.** A subscriber got nothing for 120 s, though two other nodes were well.
- **Cause.** It accepted the login and failed only the command, so libpq never tried the next host.
- **Fix.** A standby asks the primary at each replication login, and gives 57P03 without an answer.
  That error takes the place of AuthenticationOk, as every 57P03 of a login now does.
- **A failed attempt.** The first fix sent it after AuthenticationOk, where libpq gives up on all hosts. Its test named one host only, and passed.
- **Test.** `tests/cluster/test_lost_slots.py`.
- **Cost.** One round trip for each such login. A cut-off standby takes 5 s to refuse.
