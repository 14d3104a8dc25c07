"""Open bugs of subscriptions and salvage around changes of schema and publication."""

import json

from harness import eventually
from known_issues import known_issue, shows_the_bug


def salvage_after(new_shard, schema, *transactions):
    """Gives the shard with the rows of `t` put back, and whether salvage was sure."""
    shard = new_shard().up(standbys=0, settings=["history_window=1h"])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql(schema)
    shard.run("restore-point", "before")
    for transaction in transactions:
        shard.sql(transaction)
    done = shard.run("salvage", "t", "--to-name", "before", "--json", check=False)
    shard.sql("".join(table["put_back"] for table in json.loads(done.stdout)["tables"]))
    return shard, done.returncode == 0


@known_issue("salvage follows only the foreign keys of the moment that it reads")
def test_salvage_finds_the_cascade_of_a_younger_foreign_key(new_shard):
    schema = """CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, account int);
        INSERT INTO t VALUES (1); INSERT INTO cards VALUES (7, 1)"""
    link = "ALTER TABLE cards ADD FOREIGN KEY (account) REFERENCES t ON DELETE CASCADE"
    shard, is_sure = salvage_after(new_shard, schema, link, "DELETE FROM t")
    with shows_the_bug():
        assert not is_sure or shard.sql("TABLE cards") == [(7, 1)]


@known_issue("salvage misses renamed labels of an enum inside a composite type")
def test_salvage_notices_renamed_labels_inside_a_composite(new_shard):
    schema = """CREATE TYPE state AS ENUM ('paid', 'cleared'); CREATE TYPE step AS (state state, day int);
        CREATE TABLE t (id int PRIMARY KEY, step step);
        INSERT INTO t VALUES (1, '(paid,1)'), (2, '(paid,1)')"""
    rename = """ALTER TYPE state RENAME VALUE 'paid' TO 'sent';
        ALTER TYPE state RENAME VALUE 'cleared' TO 'paid'"""
    shard, is_sure = salvage_after(new_shard, schema, "DELETE FROM t WHERE id = 1", rename)
    with shows_the_bug():
        assert not is_sure or shard.sql("SELECT DISTINCT step::text FROM t") == [("(sent,1)",)]
