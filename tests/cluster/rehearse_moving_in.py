"""The scripts of docs/streams.md under load, there and back, with both sides failing over on each way.

It runs only when named: make test-python ARGS=tests/cluster/rehearse_moving_in.py"""

import contextlib
import os
import re
import signal
import subprocess

from harness import Payments, eventually, sql
from postgres import running_postgres
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from test_moving_in import CHECK, COPY, PREPARE, RETURN, SWITCH, Move
from test_subscriptions import catch_up

LEDGER = """CREATE TABLE payments (id bigint PRIMARY KEY, amount bigint NOT NULL, number bigserial UNIQUE);
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts SELECT generate_series(0, 99999), 0;
    CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE public.accounts SET balance = balance + NEW.amount WHERE id = NEW.id % 100000;
        RETURN NULL; END $$;
    CREATE TRIGGER post AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION post()"""
OPTIONS = "-c wal_level=logical -c wal_receiver_status_interval=1 -c hot_standby_feedback=on"
SEQUENCE = "SELECT last_value, is_called FROM payments_number_seq"


def configure(server, **settings):
    for name, value in settings.items():
        sql(server, f"ALTER SYSTEM SET {name} = '{value}'")
    sql(server, "SELECT pg_reload_conf()")


class PostgresCluster:
    """Three servers, each of which follows the one before it. The first is the primary."""

    def __init__(self, stack, folder):
        self.servers = []
        for name in "abc":
            first = self.servers[0][0] if self.servers else None
            running = running_postgres(folder / name, OPTIONS, copy_of=first)
            self.servers.append((running.__enter__(), folder / name))
            stack.callback(self.stop, running)
            sql(self.servers[-1][0], "SELECT pg_create_physical_replication_slot('next', true)")
        for (ahead, _), (behind, _) in zip(self.servers, self.servers[1:], strict=False):
            configure(behind, primary_conninfo=f"{ahead} application_name=next", primary_slot_name="next")
        self.conninfo = make_conninfo(
            self.servers[0][0],
            host=",".join(["127.0.0.1"] * 3),
            port=",".join(conninfo_to_dict(server)["port"] for server, _ in self.servers),
            target_session_attrs="read-write",
        )
        self.tie_to_standby()

    @staticmethod
    def stop(running):
        with contextlib.suppress(subprocess.CalledProcessError):  # It may have been killed.
            running.__exit__(None, None, None)

    def tie_to_standby(self):
        configure(self.servers[0][0], synchronous_standby_names="next", synchronized_standby_slots="next")
        configure(self.servers[1][0], sync_replication_slots="on")

    def fail_over(self):
        _, folder = self.servers.pop(0)
        pid_file = folder / "data/postmaster.pid"
        os.kill(int(pid_file.read_text().split()[0]), signal.SIGQUIT)
        eventually("it is down", lambda: not pid_file.exists())
        sql(self.servers[0][0], "SELECT pg_promote()")
        if len(self.servers) > 1:
            self.tie_to_standby()


def fail_over(shard):
    old = shard.primary()
    shard.kill(old)
    shard.primary(other_than=old)
    shard.run("cluster", "start", old)
    shard.await_state(old, "standby")


@contextlib.contextmanager
def paying(conninfo, payers):
    with contextlib.ExitStack() as running:
        for _ in range(8):
            payers.append(running.enter_context(Payments(conninfo, len(payers) * 10_001_003)))
        yield lambda: payers[-1].await_more(500)


def with_failovers(script, publisher, option):
    """As the manual's section on them says."""
    hosts = "host={host} port={port} target_session_attrs=read-write".format(**conninfo_to_dict(publisher))
    script = re.sub(r"host=\S+ port=\S+", hosts, script)
    return script.replace("WITH (", f"WITH ({option}, ").replace(
        'everything"', f'everything WITH ({option})"'
    )


def test_there_and_back(steady_shard, folder):
    payers = []
    with contextlib.ExitStack() as stack:
        old = PostgresCluster(stack, folder)
        move = Move(old.conninfo, steady_shard.conninfo(), folder / "scripts")
        move.scripts[COPY] = with_failovers(move.scripts[COPY], move.old, "failover = true")
        move.scripts[SWITCH] = with_failovers(move.scripts[SWITCH], move.new, "synchronous_commit = on")
        sql(move.old, LEDGER)
        with paying(move.old, payers) as await_more:
            assert move.succeeds(PREPARE) and move.succeeds(COPY)
            fail_over(steady_shard)
            catch_up(move.new, move.old)
            synced = "SELECT 1 FROM pg_replication_slots WHERE synced AND NOT temporary"
            eventually("the standby has the slot", lambda: sql(old.servers[1][0], synced))
            old.fail_over()
            await_more()
        assert move.succeeds(SWITCH) and move.succeeds(CHECK)
        assert sql(move.new, SEQUENCE) == sql(move.old, SEQUENCE)

        with paying(move.new, payers) as await_more:
            await_more()
            old.fail_over()
            await_more()
            fail_over(steady_shard)
            await_more()
        assert move.succeeds(RETURN) and move.succeeds(CHECK)
        assert sql(move.old, SEQUENCE) == sql(move.new, SEQUENCE)

        with paying(move.old, payers) as await_more:
            await_more()
        assert not any(payer.refused for payer in payers[-8:])
        for payer in payers:
            payer.check(move.old)
        [(paid,)] = sql(move.old, "SELECT count(*) FROM payments")
        assert sql(move.old, "SELECT sum(balance) FROM accounts") == [(paid,)]
        print(f"{paid} payments")
