"""Schedules over a foreign key, of any action and timing, and over every mode of lock."""

from schedules import KEYS, Schedules

ACTIONS = ["NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "SET NULL", "SET DEFAULT"]
TABLE_MODES = [
    "ACCESS SHARE",
    "ROW SHARE",
    "ROW EXCLUSIVE",
    "SHARE UPDATE EXCLUSIVE",
    "SHARE",
    "SHARE ROW EXCLUSIVE",
    "EXCLUSIVE",
    "ACCESS EXCLUSIVE",
]
STRENGTHS = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]


class KeySchedules(Schedules):
    shows_a_key_twice = (
        "SELECT (SELECT count(*) > count(DISTINCT id) OR count(account) > count(DISTINCT account)"
        f" FROM entries) OR ({Schedules.shows_a_key_twice})"
    )
    contents = "SELECT * FROM accounts ORDER BY id; SELECT * FROM entries ORDER BY id"

    def tables(self, rng):
        timing = rng.choice(["", "DEFERRABLE", "INITIALLY DEFERRED"])
        # So that an action meets one row at most, since the servers would take several in different orders.
        return (
            f"DROP TABLE IF EXISTS entries; {super().tables(rng)};"
            " CREATE TABLE entries (id int PRIMARY KEY, amount int, account int DEFAULT 0 UNIQUE"
            f" REFERENCES accounts ({rng.choice(['id', 'tag'])})"
            f" ON DELETE {rng.choice(ACTIONS)} ON UPDATE {rng.choice(ACTIONS)} {timing});"
            " INSERT INTO entries VALUES (0, 1, 1)"
        )


def table_lock_step(rng, in_transaction):
    """One lock in a transaction, since who is served first among several is not promised."""
    if in_transaction:
        return "COMMIT"
    mode = rng.choice(TABLE_MODES)
    return rng.choice(
        [f"BEGIN; LOCK accounts IN {mode} MODE"] * 5
        + ["BEGIN; UPDATE accounts SET balance = 1 WHERE false", "SELECT count(*) FROM accounts"]
    )


def further_lock_step(rng, in_transaction):
    """Several locks on one table in a transaction, which may have to pass a waiting one."""
    if not in_transaction:
        return "BEGIN"
    return rng.choice(
        [
            *["COMMIT"] * 2,
            "SAVEPOINT s",
            "ROLLBACK TO s",
            *[f"LOCK accounts IN {rng.choice(TABLE_MODES)} MODE"] * 6,
            "SELECT count(*) FROM accounts",
            "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
            "ALTER TABLE accounts ALTER balance SET DEFAULT 1",
            "TRUNCATE accounts",
        ]
    )


def key_step(rng, in_transaction):
    if not in_transaction and rng.random() < 0.8:
        return f"BEGIN ISOLATION LEVEL {rng.choice(['READ COMMITTED', 'REPEATABLE READ'])}"
    key, other, entry = rng.randrange(KEYS), rng.randrange(KEYS + 1), rng.randrange(KEYS)
    lock = f"FOR {rng.choice(STRENGTHS)} {rng.choice(['', '', 'NOWAIT', 'SKIP LOCKED'])}"
    return rng.choice(
        [
            *["COMMIT"] * 4,
            "ROLLBACK",
            "SAVEPOINT s",
            "ROLLBACK TO s",
            f"SET CONSTRAINTS ALL {rng.choice(['DEFERRED', 'IMMEDIATE'])}",
            "SELECT * FROM entries ORDER BY id",
            *[f"SELECT * FROM accounts WHERE id = {key} {lock}"] * 4,
            f"SELECT * FROM entries WHERE id = {entry} {lock}",
            *[f"UPDATE accounts SET balance = balance + 1 WHERE id = {key} RETURNING *"] * 2,
            f"UPDATE accounts SET id = {other} WHERE id = {key}",
            f"UPDATE accounts SET tag = {other} WHERE id = {key}",
            *[f"DELETE FROM accounts WHERE id = {key}"] * 2,
            f"INSERT INTO accounts VALUES ({key}, 1, {key}) ON CONFLICT DO NOTHING",
            *[f"INSERT INTO entries VALUES ({entry}, 1, {key})"] * 4,
            f"UPDATE entries SET account = {key} WHERE id = {entry}",
            f"UPDATE entries SET amount = amount + 1 WHERE id = {entry}",
            f"DELETE FROM entries WHERE id = {entry}",
        ]
    )
