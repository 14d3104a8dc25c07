"""The outbox of docs/between-shards.md: three shards pay each other, and each payment is booked once."""

import contextlib
import random
import subprocess
import sys
import uuid

import psycopg
import pytest
from harness import ROOT, STEADY, connect, eventually, repeating, sql
from postgres import postgres_program
from psycopg.conninfo import make_conninfo

EXAMPLES = ROOT / "docs/examples"
ACCOUNTS = 20  # The last two are closed. Payments also go to two more, which do not exist.
FUNDS = 10**6


class Bank:
    def __init__(self, shards):
        self.use(shards)
        self.acknowledged, self.unanswered, self.rng = set(), [], random.Random(1)

    def use(self, shards):
        self.shards = shards
        self.addresses = {name: shard.conninfo() for name, shard in shards.items()}

    def command(self, *options):
        named = [f"{name}={address}" for name, address in self.addresses.items()]
        return [sys.executable, EXAMPLES / "outbox.py", *options, *named]

    def reconcile(self, *options):
        done = subprocess.run(self.command(*options), capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout.splitlines()

    def pay(self):
        """A few payments from one shard. Those that get no answer are sent again later."""
        sender = self.rng.choice(list(self.shards))
        others = [name for name in self.shards if name != sender]
        for _ in range(5):
            payer, payee = self.rng.randrange(ACCOUNTS - 2), self.rng.randrange(ACCOUNTS + 2)
            self.unanswered.append(
                (sender, [uuid.uuid4(), payer, self.rng.choice(others), payee, self.rng.randrange(1, 99)])
            )
        with contextlib.suppress(psycopg.Error), connect(self.addresses[sender], autocommit=True) as session:
            for payment in [each for each in self.unanswered if each[0] == sender]:
                if session.execute("SELECT send(%s, %s, %s, %s, %s)", payment[1]).fetchone() == (True,):
                    self.acknowledged.add(payment[1][0])
                self.unanswered.remove(payment)

    def await_payments(self, count=100):
        goal = len(self.acknowledged) + count
        eventually("more payments", lambda: len(self.acknowledged) >= goal)

    def rows(self, table):
        return [row for address in self.addresses.values() for row in sql(address, f"SELECT * FROM {table}")]

    def settle(self):
        """Checks each balance against the rows, and gives the payments' keys."""

        def settled():
            received = sorted(self.rows("received"))
            return sorted(self.rows("outbox")) == received and received

        rows = eventually("nothing is in flight", settled)
        refunded = {row[0] for row in rows if row[1]}
        expected = {(name, account): FUNDS for name in self.shards for account in range(ACCOUNTS)}
        for key, _, sender, receiver, payer, payee, amount in rows:
            if key not in refunded:
                expected[sender, payer] -= amount
                expected[receiver, payee] += amount
        balances = {
            (name, account): balance
            for name, address in self.addresses.items()
            for account, balance in sql(address, "SELECT id, balance FROM accounts")
        }
        assert balances == expected
        return {row[0] for row in rows}, refunded


@pytest.fixture
def bank(new_shard, request):
    standbys = getattr(request, "param", 0)
    shards = {
        name: new_shard(name).up(standbys=standbys if name == "a" else 0, settings=[STEADY]) for name in "abc"
    }
    for name, shard in shards.items():
        load = [postgres_program("psql"), "-Xq", "-v", "ON_ERROR_STOP=1", "-v", f"shard={name}"]
        subprocess.run([*load, "-f", EXAMPLES / "outbox.sql", shard.conninfo()], check=True)
        shard.sql(
            f"INSERT INTO accounts SELECT n, {FUNDS}, n < {ACCOUNTS - 2} "
            f"FROM generate_series(0, {ACCOUNTS - 1}) n"
        )
    bank = Bank(shards)
    assert bank.reconcile() == []
    return bank


@pytest.mark.parametrize("bank", [2], indirect=True)
def test_payments_settle_by_themselves_after_crashes(bank):
    with repeating(bank.pay):
        for shard in (bank.shards["a"], bank.shards["b"]):
            bank.await_payments()
            primary = shard.primary()
            shard.kill(primary)
            shard.await_state(primary, "down")
            shard.run("cluster", "start", primary)
            shard.primary()
        bank.await_payments()
    keys, refunded = bank.settle()
    assert bank.acknowledged <= keys
    assert refunded


def test_a_rollback_is_reconciled_even_if_that_is_interrupted(bank):
    shard = bank.shards["b"]
    shard.run("backup", "create")
    with repeating(bank.pay):
        bank.await_payments()
        shard.run("restore-point", "good")
        shard.sql(
            "UPDATE accounts SET is_open = false WHERE id < 10"
        )  # Afterwards these would take payments.
        bank.await_payments(200)
    keys, refunded = bank.settle()
    shard.run("rollback", "--to-name", "good", "--yes")
    shard.primary()
    lost = bank.reconcile("--list")
    assert lost and bank.reconcile("--list") == lost
    with subprocess.Popen(bank.command(), stdout=subprocess.PIPE) as interrupted:
        interrupted.stdout.readline()
        interrupted.kill()
    bank.reconcile()
    assert bank.settle() == (keys, refunded)


def test_shards_that_are_restored_to_different_moments_are_reconciled(bank, new_shard):
    for shard in bank.shards.values():
        shard.run("backup", "create")
    targets, late = {}, uuid.uuid4()
    with repeating(bank.pay):
        for name, shard in bank.shards.items():
            bank.await_payments()
            [(targets[name],)] = shard.sql("SELECT clock_timestamp()::text")
            if name == "a":  # So at least one credit lacks its debit.
                shard.sql("SELECT send(%s, 1, 'c', 2, 5)", [late])
                eventually("it is credited", lambda: late in {row[0] for row in bank.rows("received")})
        bank.await_payments()
    bank.settle()
    restored = {}
    for name, shard in bank.shards.items():
        shard.await_archive()
        shard.down()
        source = ("--from-repo", shard.dir / "repo", "--to-time", targets[name])
        restored[name] = new_shard(f"new-{name}").up(*source, standbys=0, settings=[STEADY])
    bank.use(restored)
    known = {row[0] for table in ("outbox", "received") for row in bank.rows(table)}
    assert any(line.startswith(f"a has lost ({late},") for line in bank.reconcile())
    assert bank.settle()[0] == known


def test_a_payment_that_was_refunded_and_then_credited_ends_refunded(bank):
    key = uuid.uuid4()
    bank.shards["a"].sql("SELECT send(%s, 1, 'b', 2, 5)", [key])
    bank.settle()
    # As if b had refunded it first, and a rollback had taken that away.
    bank.shards["a"].sql(
        f"INSERT INTO received VALUES ('{key}', true, 'b', 'a', 1, 2, 5); SELECT adjust(1, 5)"
    )
    assert len(bank.reconcile()) == 1
    assert bank.settle() == ({key}, {key})

    bank.addresses["a"], bank.addresses["b"] = bank.addresses["b"], bank.addresses["a"]
    assert "has another name" in subprocess.run(bank.command(), capture_output=True, text=True).stderr


def test_two_shards_may_use_the_same_key(bank):
    credited, refunded = uuid.uuid4(), uuid.uuid4()
    for sender in "ac":
        for key, payee in ((credited, 2), (refunded, ACCOUNTS - 1)):
            assert bank.shards[sender].sql("SELECT send(%s, 1, 'b', %s, 5)", [key, payee]) == [(True,)]
    assert bank.settle() == ({credited, refunded}, {refunded})
    assert bank.reconcile() == []


@pytest.mark.parametrize("bank", [1], indirect=True)
def test_a_plain_list_of_nodes_will_do_after_a_switchover(bank):
    bank.addresses["a"] = make_conninfo(bank.addresses["a"], target_session_attrs="any")
    bank.shards["a"].run("switchover")
    bank.shards["a"].await_state("n1", "standby")
    assert bank.reconcile() == []
    bank.use(bank.shards)
    key = uuid.uuid4()
    bank.shards["a"].sql("SELECT send(%s, 1, 'b', 2, 5)", [key])
    assert bank.settle() == ({key}, set())
