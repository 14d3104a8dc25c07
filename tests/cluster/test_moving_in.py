"""Runs the scripts for moving in, of docs/streams.md, as they are printed."""

import os
import re
import shutil
import subprocess

import pytest
from harness import PATIENCE_S, ROOT, connect, sql
from postgres import postgres_program, running_postgres
from psycopg.conninfo import conninfo_to_dict
from test_subscriptions import catch_up

PREPARE, COPY, SWITCH, CHECK, RETURN = range(5)
PAY = "INSERT INTO payments DEFAULT VALUES RETURNING id"


class Move:
    def __init__(self, old, new, folder):
        self.old, self.new, self.folder = old, new, folder
        shutil.copytree(ROOT / "docs/examples", folder)
        manual = (ROOT / "docs/streams.md").read_text().replace("PASSWORD '...'", "PASSWORD 'secret'")
        for hosts, side in (("old", old), ("db1,db2,db3", new)):
            login = "host={host} port={port} dbname={dbname} user=mover password=secret"
            parts = {"dbname": "postgres", **conninfo_to_dict(side)}
            manual = manual.replace(f"host={hosts} user=mover ...", login.format(**parts))
        self.scripts = re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)

    def succeeds(self, step):
        path = f"{postgres_program('psql').parent}:{os.environ['PATH']}"
        env = {**os.environ, "OLD": self.old, "NEW": self.new, "PATH": path}
        command = ["bash", "-c", self.scripts[step]]
        done = subprocess.run(command, cwd=self.folder, env=env, timeout=2 * PATIENCE_S, check=False)
        return done.returncode == 0

    def break_script(self, name):
        with (self.folder / name).open("a") as script:
            script.write("SELECT 1 / 0;\n")


@pytest.fixture
def move(lone_node, folder):
    options = "-c wal_level=logical -c wal_receiver_status_interval=1"
    with running_postgres(folder / "old", options) as old:
        move = Move(old, lone_node.conninfo(), folder / "scripts")
        sql(old, f"CREATE TABLE payments (id serial PRIMARY KEY); {PAY}")
        assert move.succeeds(PREPARE)
        assert move.succeeds(COPY)
        catch_up(move.new, old)
        yield move


def test_there_and_back_beside_temporary_tables(move):
    with connect(move.old, autocommit=True) as here, connect(move.new, autocommit=True) as there:
        for pooled in (here, there):
            pooled.execute("CREATE TEMP TABLE batch (id serial)")
        sql(move.old, PAY)
        assert move.succeeds(SWITCH)
        assert move.succeeds(CHECK)
        assert sql(move.new, PAY) == [(3,)]
        assert move.succeeds(RETURN)
        assert move.succeeds(CHECK)
        assert sql(move.old, PAY)[0][0] > 3
        assert not move.succeeds(CHECK)


def test_each_step_fails_if_a_part_of_it_does(move):
    assert not move.succeeds(RETURN)  # There is no way back yet.
    move.break_script("fingerprint.sql")
    assert not move.succeeds(CHECK)
    move.break_script("sequences.sql")
    assert not move.succeeds(SWITCH)
    assert sql(move.old, "SELECT subname FROM pg_subscription") == []


def test_the_switch_fails_while_the_subscription_is_stopped(move):
    sql(move.new, "INSERT INTO payments VALUES (2)")
    sql(move.old, PAY)
    assert not move.succeeds(SWITCH)
    assert sql(move.new, "SELECT subname FROM pg_subscription") == [("move_in",)]


def test_a_dump_names_a_partitioned_identity_index_before_it_is_valid(lone_node, postgres, folder):
    schema = """CREATE TABLE t (id int NOT NULL) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT; CREATE UNIQUE INDEX by_id ON t (id);
        ALTER TABLE t REPLICA IDENTITY USING INDEX by_id"""
    sql(postgres, schema)
    assert Move(postgres, lone_node.conninfo(), folder / "scripts").succeeds(PREPARE)
    assert lone_node.sql("SELECT indisvalid FROM pg_index WHERE indisreplident") == [(True,)]
