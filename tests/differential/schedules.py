"""Two sessions, stepped through the same random interleaving on both servers.

PostgreSQL goes first and shows which steps wait. Tideline must wait at the same steps, and give
the same answers.
"""

from collections import Counter

from harness import eventually
from peers import Peer, Statement, Tally

KEYS = 4
STEPS = 30


def step(rng, in_transaction):
    key, tag, level = (
        rng.randrange(KEYS),
        rng.randrange(2 * KEYS),
        rng.choice(["READ COMMITTED", "REPEATABLE READ"]),
    )
    if not in_transaction and rng.random() < 0.8:
        return f"BEGIN ISOLATION LEVEL {level}"
    insert = f"INSERT INTO accounts AS a VALUES ({key}, {rng.randrange(9)}, {tag})"
    return rng.choice(
        [
            *["COMMIT"] * 3,
            "ROLLBACK",
            "SAVEPOINT s",
            "ROLLBACK TO s",
            "SELECT * FROM accounts ORDER BY id",
            f"SELECT sum(balance) FROM accounts WHERE tag >= {tag}",
            f"SELECT * FROM accounts WHERE id = {key} FOR UPDATE",
            "SELECT * FROM accounts WHERE balance > 3 ORDER BY id FOR UPDATE",
            "SELECT * FROM accounts WHERE balance > 3 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
            f"SELECT * FROM accounts WHERE tag = {tag} FOR UPDATE NOWAIT",
            f"UPDATE accounts SET balance = balance + 1 WHERE id = {key} RETURNING *",
            f"UPDATE accounts SET balance = balance - 4 WHERE id = {key} AND balance >= 4 RETURNING *",
            f"UPDATE accounts SET balance = balance + 2 WHERE tag = {tag} RETURNING *",
            f"UPDATE accounts SET tag = {tag} WHERE id = {key}",
            f"DELETE FROM accounts WHERE id = {key} RETURNING *",
            f"UPDATE accounts SET id = {rng.randrange(KEYS + 1)} WHERE id = {key} RETURNING *",
            f"UPDATE accounts a SET balance = a.balance + b.balance FROM accounts b WHERE a.id = {key}"
            f" AND b.tag = {tag} AND a.balance >= b.balance RETURNING a.*, b.balance",
            f"UPDATE accounts SET balance = (SELECT max(balance) FROM accounts) WHERE id = {key} RETURNING *",
            "DELETE FROM accounts WHERE id = (SELECT id FROM accounts WHERE balance < 6 ORDER BY id LIMIT 1"
            f" FOR UPDATE {rng.choice(['', 'SKIP LOCKED'])}) RETURNING *",
            f"SELECT * FROM accounts a JOIN accounts b ON b.balance = a.balance WHERE a.id = {key}"
            f" AND b.tag = {tag} FOR UPDATE {rng.choice(['', 'OF b'])}",
            f"INSERT INTO accounts SELECT {key}, 1, {tag}"
            f" WHERE NOT EXISTS (SELECT FROM accounts WHERE tag = {tag})",
            f"{insert}, ({rng.randrange(KEYS)}, 1, {rng.randrange(KEYS)}) ON CONFLICT DO NOTHING RETURNING *",
            f"{insert} ON CONFLICT (id) DO UPDATE SET tag = excluded.tag RETURNING *",
            insert,
            f"{insert} ON CONFLICT DO NOTHING RETURNING *",
            f"{insert} ON CONFLICT (id) DO UPDATE SET balance = a.balance + excluded.balance RETURNING *",
            f"{insert} ON CONFLICT (id) DO UPDATE SET balance = a.balance - 6 RETURNING *",
            f"{insert} ON CONFLICT (tag) DO NOTHING RETURNING *",
            f"{insert} ON CONFLICT (tag) DO UPDATE SET balance = 0 WHERE a.balance > 2 RETURNING *",
        ]
    )


def advisory_step(rng, in_transaction):
    if not in_transaction and rng.random() < 0.6:
        return "BEGIN"
    key, mode = rng.choice(["0", "1", "0, 1"]), rng.choice(["", "", "_shared"])
    return rng.choice(
        [
            "COMMIT",
            "ROLLBACK",
            "SAVEPOINT s",
            "ROLLBACK TO s",
            "SELECT pg_advisory_unlock_all()",
            f"SELECT pg_advisory_unlock{mode}({key})",
            f"SELECT pg_advisory_lock{mode}({key})",
            f"SELECT pg_try_advisory_lock{mode}({key})",
            *[f"SELECT pg_advisory_xact_lock{mode}({key})"] * 2,
            f"SELECT pg_try_advisory_xact_lock{mode}({key})",
            "SELECT id FROM accounts WHERE id = 1 AND pg_try_advisory_xact_lock(id)",
            f"UPDATE accounts SET balance = balance + 1 WHERE id = {rng.randrange(2)} RETURNING *",
        ]
    )


class Parted(Exception):
    """The servers went different ways, both of them right. The schedule ends there."""


def unwind(peers):
    """Rolls back each session once it has answered, and gives their answers."""
    answers = {}
    while left := [peer for peer in peers if peer not in answers]:
        peer = eventually("an answer", lambda: next((peer for peer in left if peer.finished(0.01)), None))
        answers[peer] = peer.receive(Statement(""))
        peer.run("ROLLBACK; SELECT pg_advisory_unlock_all()")
    return [answers[peer] for peer in peers]


class Schedules:
    shows_a_key_twice = "SELECT count(*) > least(count(DISTINCT id), count(DISTINCT tag)) FROM accounts"
    contents = "SELECT * FROM accounts ORDER BY id"

    def __init__(self, tideline, postgres, waits_in_tideline, steps=step):
        self.steps = steps
        self.ours, self.theirs = [Peer(tideline), Peer(tideline)], [Peer(postgres), Peer(postgres)]
        self.watcher, self.waits_in_tideline, self.tally = Peer(postgres), waits_in_tideline, Tally()
        self.history, self.running, self.events = [], ["", ""], Counter()

    def waits_in_postgres(self, pid):
        """A wait for autovacuum ends by itself, and does not count."""
        sessions = [peer.connection.backend_pid for peer in self.theirs]
        blocked = f"SELECT pg_blocking_pids({pid}) && ARRAY{sessions}"
        return self.watcher.run(blocked).rows == [[b"t"]]

    def story(self):
        return "\n".join(self.history)

    def outcome(self, peer, waits, may_wait):
        """An answer, or None once the statement waits for a lock."""
        pid = peer.connection.backend_pid
        eventually(f"an end to {self.story()}", lambda: peer.finished(0.01) or (may_wait and waits(pid)))
        return peer.receive(Statement("")) if peer.finished() else None

    def settle(self, who, may_wait):
        """Lets a session's statement finish or start to wait. Gives (agreed, waiting)."""
        theirs = self.outcome(self.theirs[who], self.waits_in_postgres, may_wait)
        if theirs and theirs.state == "40P01":
            # Which of the two is the victim depends on timing, on both servers.
            answers = unwind(self.ours)
            assert [answer.state for answer in answers].count("40P01") == 1, f"{self.story()}\n{answers}"
            raise Parted("deadlocks")
        ours = self.outcome(self.ours[who], self.waits_in_tideline, may_wait)
        if ours and ours != theirs and "removal of the same key" in ours.message:
            # PostgreSQL goes on, with two rows under one unique key. It may then meet another key.
            if theirs and theirs.state == "00000" and theirs.tag != b"INSERT 0 0":
                assert self.theirs[who].run(self.shows_a_key_twice).rows == [[b"t"]], self.story()
            raise Parted("keys reused while the snapshot still sees their row")
        if theirs and ours:
            return self.tally.record(f"{self.story()}\nSession {who}:", ours, theirs), False
        if theirs or ours:
            self.tally.differences.append(
                f"{self.story()}\nSession {who}:\n  Tideline:   {ours or 'waits'}"
                f"\n  PostgreSQL: {theirs or 'waits'}"
            )
        return theirs == ours, True

    def send(self, who, text, other_waits=False):
        self.history.append(f"{who}: {text}")
        self.running[who] = text
        # So that the session which closes a cycle finds it at once.
        self.theirs[who].run(f"SET deadlock_timeout = '{'1ms' if other_waits else '1h'}'")
        for peers in (self.theirs, self.ours):
            peers[who].send(Statement(text))
        return self.settle(who, may_wait=not other_waits)

    def run(self, rng):
        try:
            self.interleave(rng)
        except Parted as reason:
            self.events[str(reason)] += 1
        unwind(self.theirs)
        unwind(self.ours)

    def tables(self, rng):
        return (
            "DROP TABLE IF EXISTS accounts CASCADE;"
            " CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), tag int UNIQUE);"
            f" INSERT INTO accounts SELECT n, 5, n FROM generate_series(0, {KEYS - 2}) n"
        )

    def interleave(self, rng):
        self.history = []
        self.send(0, self.tables(rng))
        waiter = None
        script = [None] * STEPS + ["COMMIT", "COMMIT", "COMMIT", self.contents]
        for number, text in enumerate(script):
            who = 1 - waiter if waiter is not None else number % 2 if text else rng.randrange(2)
            in_transaction = self.theirs[who].connection.transaction_status != 0
            agreed, waiting = self.send(
                who, text or self.steps(rng, in_transaction), other_waits=waiter is not None
            )
            self.events["waits"] += waiting
            if agreed and waiter is not None:
                who = waiter
                agreed, waiting = self.settle(waiter, may_wait=True)
            if not agreed:
                return
            waiter = who if waiting else None
