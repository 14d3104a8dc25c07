"""Subscriptions to a PostgreSQL 18 publisher."""

import signal
import subprocess

import psycopg
import pytest
from harness import ROOT, STEADY, Payments, eventually, sql
from postgres import postgres_program, running_postgres

PAID = "SELECT * FROM payments ORDER BY id"
SLOTS = "SELECT slot_name FROM pg_replication_slots"


@pytest.fixture
def publisher(folder):
    with running_postgres(folder / "publisher", "-c wal_level=logical") as conninfo:
        sql(conninfo, "CREATE PUBLICATION feed FOR ALL TABLES")
        yield conninfo


def subscribe(shard, publisher, schema=Payments.TABLE, options="", publications="feed"):
    for side in (publisher, shard.conninfo()):
        sql(side, schema)
    shard.sql(f"CREATE SUBSCRIPTION s CONNECTION '{publisher}' PUBLICATION {publications} {options}")


def catch_up(subscriber, publisher):
    [(end,)] = sql(publisher, "SELECT pg_logical_emit_message(true, 'mark', '')::text")
    question = f"""SELECT latest_end_lsn >= '{end}'
        AND NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')
        FROM pg_stat_subscription"""
    eventually("the subscriber has all", lambda: sql(subscriber, question) == [(True,)])


def await_error(shard, words):
    def error():
        [(text,)] = shard.sql("SELECT last_error FROM pg_stat_subscription")
        return words in (text or "") and text

    return eventually(f"an error with '{words}'", error)


def run_example(name, conninfo):
    words = [postgres_program("psql"), "-XAtq", "-f", ROOT / "docs/examples" / name, conninfo]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def assert_equal(one, other):
    assert run_example("fingerprint.sql", one) == run_example("fingerprint.sql", other)


def refusal(conninfo, statement):
    with pytest.raises(psycopg.Error) as caught:
        sql(conninfo, statement)
    return caught.value.sqlstate


SCHEMA = """
CREATE TYPE mood AS ENUM ('sad', 'glad');
CREATE SCHEMA "odd 'one";
CREATE TABLE "odd 'one"."a""b"
  ("select" varchar(5), f float4, n numeric(6, 2), m mood, j jsonb, d interval, a bytea);
ALTER TABLE "odd 'one"."a""b" REPLICA IDENTITY FULL;
CREATE TABLE parents (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text, at timestamptz);
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE emptied (id serial PRIMARY KEY);
"""
ROWS = """
INSERT INTO "odd 'one"."a""b" SELECT e'é\\t''', 0.1, 1.5, 'glad', '{"a": 1}', '1 day', NULL
  FROM generate_series(1, 3);
INSERT INTO parents (body, at)
  SELECT (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n), now()
  FROM generate_series(1, 3);
INSERT INTO children SELECT id, id FROM parents ON CONFLICT DO NOTHING;
INSERT INTO emptied DEFAULT VALUES;
"""
CHANGES = """
UPDATE "odd 'one"."a""b" SET a = 'ab' WHERE ctid = '(0,1)';
DELETE FROM "odd 'one"."a""b" WHERE ctid = '(0,2)';
UPDATE parents SET at = NULL WHERE id = 1;
UPDATE parents SET id = DEFAULT WHERE id = 2;
DELETE FROM parents WHERE id IN (3, 4);
TRUNCATE emptied;
"""
TRIGGERS = """
CREATE TABLE fired (what text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO public.fired
    VALUES (concat_ws(' ', TG_NAME, TG_OP, current_setting('session_replication_role')));
  RETURN NULL;
END $$;
CREATE TRIGGER plain AFTER INSERT OR UPDATE OR DELETE ON parents FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER always AFTER INSERT OR UPDATE OR DELETE ON parents FOR EACH ROW EXECUTE FUNCTION note();
CREATE TRIGGER whole AFTER INSERT OR UPDATE OR TRUNCATE ON emptied EXECUTE FUNCTION note();
CREATE TRIGGER spare BEFORE DELETE ON children FOR EACH ROW WHEN (OLD.id = 3) EXECUTE FUNCTION note();
ALTER TABLE parents ENABLE ALWAYS TRIGGER always;
ALTER TABLE emptied ENABLE ALWAYS TRIGGER whole;
ALTER TABLE children ENABLE REPLICA TRIGGER spare, ADD extra int DEFAULT 7;
"""


@pytest.mark.parametrize("binary", [False, True])
def test_it_ends_as_a_postgresql_subscriber_does(lone_node, publisher, postgres, binary):
    ours = lone_node.conninfo()
    sql(publisher, SCHEMA + ROWS)
    for slot, side in {"ours": ours, "theirs": postgres}.items():
        sql(side, SCHEMA + TRIGGERS)
        sql(
            side,
            f"CREATE SUBSCRIPTION {slot} CONNECTION '{publisher}' PUBLICATION feed WITH (binary = {binary})",
        )
        catch_up(side, publisher)
    sql(publisher, ROWS + CHANGES)
    for side in (ours, postgres):
        catch_up(side, publisher)
    fired = "SELECT what, count(*) FROM fired GROUP BY 1 ORDER BY 1"
    assert sql(ours, fired) == sql(postgres, fired) != []
    assert_equal(ours, postgres)
    sql(ours, run_example("sequences.sql", publisher))
    assert sql(ours, "INSERT INTO parents DEFAULT VALUES RETURNING id") == [(8,)]
    assert run_example("fingerprint.sql", ours) != run_example("fingerprint.sql", postgres)
    assert refusal(ours, "INSERT INTO children VALUES (99, 99)") == "23503"


ALIKE = """
CREATE TYPE side AS ENUM ('debit'); CREATE TYPE leg AS (s side, n int);
CREATE TABLE alike (l leg, n numeric, d interval, j jsonb, f float8, s side[]);
ALTER TABLE alike REPLICA IDENTITY FULL;
CREATE TABLE rounded (n numeric); ALTER TABLE rounded REPLICA IDENTITY FULL;
"""
SECOND_OF_EACH_PAIR = """
INSERT INTO alike (l) VALUES ('(,)'), (NULL); DELETE FROM alike WHERE l::text IS NULL;
INSERT INTO alike (n) VALUES (1.0), (1.00); DELETE FROM alike WHERE n::text = '1.00';
INSERT INTO alike (d) VALUES ('24:00'), ('1 day'); UPDATE alike SET s = '{debit}' WHERE d::text = '1 day';
INSERT INTO alike (j) VALUES ('1'), ('1.0'); UPDATE alike SET l = '(debit,1)' WHERE j::text = '1.0';
INSERT INTO alike (f) VALUES ('0'), ('-0'); DELETE FROM alike WHERE f::text = '-0';
UPDATE alike SET n = n; INSERT INTO rounded VALUES (1.5); DELETE FROM rounded;
"""


@pytest.mark.parametrize("binary", [False, True])
def test_rows_without_a_key_that_are_only_alike_are_told_apart(lone_node, publisher, binary):
    subscribe(lone_node, publisher, ALIKE, f"WITH (binary = {binary})")
    lone_node.sql("ALTER TABLE rounded ALTER n TYPE numeric(5, 2)")
    catch_up(lone_node.conninfo(), publisher)
    sql(publisher, SECOND_OF_EACH_PAIR)
    catch_up(lone_node.conninfo(), publisher)
    assert_equal(lone_node.conninfo(), publisher)


def test_each_change_is_applied_once_through_failovers(steady_shard, publisher):
    shard = steady_shard
    # Without a key, a doubled row would go unnoticed by the subscription. This many are copied in parts.
    schema = "CREATE TABLE payments (id bigint, amount bigint, note text)"
    sql(
        publisher,
        f"{schema}; INSERT INTO payments SELECT -n, 1, repeat('x', 1000) FROM generate_series(1, 20000) n",
    )
    shard.sql(schema)
    with Payments(publisher) as payments:
        subscribe(shard, publisher, "")
        for _ in range(2):
            lost = shard.primary()
            shard.kill(lost)
            shard.primary(other_than=lost)
            shard.run("cluster", "start", lost)
            shard.await_state(lost, "standby")
            catch_up(shard.conninfo(), publisher)
        shard.run("switchover", "--to", lost)
        payments.await_more()
    catch_up(shard.conninfo(), publisher)
    assert_equal(shard.conninfo(), publisher)
    eventually("it shows", lambda: "subscription s is streaming" in shard.run("status", check=False).stdout)
    shard.sql("DROP SUBSCRIPTION s")
    eventually("no slot is left", lambda: sql(publisher, SLOTS) == [])


def cut_first_copy_between_parts(shard, publisher, here, options=""):
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "subscription.parts_committed=fail@1"})
    shard.primary()
    sql(publisher, "CREATE TABLE notes (body) AS SELECT rpad(n::text, 999) FROM generate_series(1, 20000) n")
    shard.sql(here)
    subscribe(shard, publisher, "", options)


@pytest.mark.parametrize(
    "shape",
    ["(body text)", "(body text) PARTITION BY LIST (body); CREATE TABLE rest PARTITION OF notes DEFAULT"],
    ids=["plain", "partitioned"],
)
def test_a_first_copy_goes_on_after_some_parts_were_committed(lone_node, publisher, shape):
    cut_first_copy_between_parts(lone_node, publisher, f"CREATE TABLE notes {shape}")
    catch_up(lone_node.conninfo(), publisher)
    assert lone_node.sql("SELECT sync_error_count > 0 FROM pg_stat_subscription_stats") == [(True,)]
    assert lone_node.sql("SELECT count(*), count(DISTINCT body) FROM notes") == [(20000, 20000)]


def test_parts_are_not_deleted_through_a_younger_trigger(lone_node, publisher):
    shard = lone_node
    cut_first_copy_between_parts(
        shard, publisher, "CREATE TABLE notes (body text)", "WITH (disable_on_error)"
    )
    eventually("it is disabled", lambda: shard.sql("SELECT 1 FROM pg_subscription WHERE NOT subenabled"))
    shard.sql("""CREATE TABLE own AS SELECT 1 AS id;
        CREATE FUNCTION weed() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN DELETE FROM public.own; RETURN OLD; END';
        CREATE TRIGGER weed BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION weed();
        ALTER TABLE notes ENABLE ALWAYS TRIGGER weed; ALTER SUBSCRIPTION s ENABLE""")
    await_error(shard, "only a part")
    assert shard.sql("TABLE own") == [(1,)]


def test_a_table_with_only_some_parts_is_never_taken_for_whole(lone_node, publisher):
    shard = lone_node
    cut_first_copy_between_parts(shard, publisher, "CREATE TABLE notes AS SELECT 'own'::text AS body")
    await_error(shard, "only a part")
    assert shard.sql("SELECT count(*) FROM notes WHERE body = 'own'") == [(1,)]
    shard.sql("TRUNCATE notes")
    catch_up(shard.conninfo(), publisher)
    assert_equal(shard.conninfo(), publisher)


def test_it_follows_another_shard_but_no_other_system(lone_node, new_shard, publisher):
    source = new_shard("source").up(standbys=0).conninfo()
    sql(
        source,
        f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 1); CREATE PUBLICATION feed FOR ALL TABLES",
    )
    lone_node.sql(Payments.TABLE)
    subscribe(lone_node, source, "")
    catch_up(lone_node.conninfo(), source)
    sql(source, "UPDATE payments SET id = 2")
    catch_up(lone_node.conninfo(), source)
    assert lone_node.sql(PAID) == [(2, 1)]
    lone_node.sql(f"ALTER SUBSCRIPTION s CONNECTION '{publisher}'")
    await_error(lone_node, "but the subscription has followed")


def test_only_what_is_saved_is_confirmed(new_shard, publisher):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    subscribe(shard, publisher)
    catch_up(shard.conninfo(), publisher)
    shard.signal("n2", signal.SIGKILL)
    [(before_commit,)] = sql(
        publisher, "INSERT INTO payments VALUES (1, 1) RETURNING pg_current_wal_insert_lsn()::text"
    )
    [(sent,)] = eventually(
        "it is sent",
        lambda: sql(publisher, f"SELECT now() FROM pg_stat_replication WHERE sent_lsn > '{before_commit}'"),
    )
    answer = f"SELECT flush_lsn <= '{before_commit}' FROM pg_stat_replication"
    answer += " WHERE reply_time > %s + interval '1s'"
    assert eventually("a later answer", lambda: sql(publisher, answer, [sent])) == [(True,)]
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    catch_up(shard.conninfo(), publisher)
    assert shard.sql(PAID) == [(1, 1)]


def test_a_conflict_stops_it_and_skips_nothing(lone_node, publisher):
    shard = lone_node
    subscribe(shard, publisher)
    catch_up(shard.conninfo(), publisher)
    shard.sql("INSERT INTO payments VALUES (2, 0)")
    sql(publisher, "INSERT INTO payments VALUES (1, 1), (2, 1)")
    sql(publisher, "INSERT INTO payments VALUES (3, 1)")
    assert "Key (id)=(2)" in await_error(shard, "23505")
    assert shard.sql(PAID) == [(2, 0)]
    assert "duplicate key" in shard.status()["subscriptions"][0]["error"]
    shard.sql("DELETE FROM payments")
    catch_up(shard.conninfo(), publisher)
    assert shard.sql(PAID) == sql(publisher, PAID)

    shard.sql("DELETE FROM payments WHERE id = 3; ALTER SUBSCRIPTION s SET (disable_on_error)")
    sql(publisher, "UPDATE payments SET amount = 5")
    sql(publisher, "INSERT INTO payments VALUES (4, 1)")
    commit = await_error(shard, "the row to update is missing").splitlines()[0].split()[-1]
    eventually("it is disabled", lambda: shard.sql("SELECT subenabled FROM pg_subscription") == [(False,)])
    shard.sql(f"ALTER SUBSCRIPTION s SKIP (lsn = '{commit}'); ALTER SUBSCRIPTION s ENABLE")
    catch_up(shard.conninfo(), publisher)
    assert shard.sql(PAID) == [(1, 1), (2, 1), (4, 1)]


def test_a_transaction_is_larger_than_the_memory_of_all_sessions(new_shard, publisher):
    shard = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    subscribe(shard, publisher, "CREATE TABLE notes (id int PRIMARY KEY, body text)")
    catch_up(shard.conninfo(), publisher)
    sql(publisher, "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 80000) n")
    catch_up(shard.conninfo(), publisher)
    assert shard.sql("SELECT count(*) FROM notes") == [(80000,)]


def test_filters_lists_and_a_refresh(lone_node, publisher):
    shard = lone_node
    sql(publisher, "CREATE TABLE t (id int PRIMARY KEY, secret int); CREATE TABLE later (id int)")
    sql(
        publisher,
        """INSERT INTO t SELECT n, n FROM generate_series(1, 5) n; INSERT INTO later VALUES (1);
        CREATE PUBLICATION low FOR TABLE t (id) WHERE (id < 2);
        CREATE PUBLICATION "High's" FOR TABLE t (id) WHERE (id > 4)""",
    )
    shard.sql("CREATE TABLE t (id bigint PRIMARY KEY)")
    subscribe(shard, publisher, "", publications='low, "High\'s"')
    sql(publisher, "ALTER PUBLICATION low ADD TABLE later")
    sql(publisher, "INSERT INTO later VALUES (2); UPDATE t SET id = 0 WHERE id = 3")
    await_error(shard, "does not exist here")
    assert refusal(shard.conninfo(), "ALTER SUBSCRIPTION s REFRESH PUBLICATION") == "42P01"
    shard.sql("CREATE TABLE later (id int); ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    catch_up(shard.conninfo(), publisher)
    assert shard.sql("SELECT * FROM t ORDER BY 1") == [(0,), (1,), (5,)]
    assert shard.sql("SELECT * FROM later ORDER BY 1") == [(1,), (2,)]


def test_a_restored_copy_leaves_the_slot_alone_and_a_rollback_is_noticed(steady_shard, new_shard, publisher):
    shard = steady_shard
    subscribe(shard, publisher)
    catch_up(shard.conninfo(), publisher)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.await_archive()
    copy = new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0)
    await_error(copy, "restored copy")
    sql(publisher, "INSERT INTO payments VALUES (1, 1)")
    catch_up(shard.conninfo(), publisher)
    copy.sql("DROP SUBSCRIPTION s")
    assert ("s",) in sql(publisher, SLOTS)
    assert (shard.sql(PAID), copy.sql(PAID)) == ([(1, 1)], [])

    shard.run("rollback", "n3", "--to-name", "good", "--yes")
    shard.primary(other_than="n1")
    sql(publisher, "INSERT INTO payments VALUES (2, 1)")
    await_error(shard, "changes would be missed")
    assert shard.sql(PAID) == []


def test_rights_refusals_and_dumps(lone_node, publisher, postgres):
    shard, ours = lone_node, lone_node.conninfo()
    create = f"CREATE SUBSCRIPTION other CONNECTION '{publisher}' PUBLICATION"
    shard.sql("CREATE USER clerk PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO clerk")
    clerk = f"{ours} user=clerk password=secret"
    sql(publisher, "CREATE TABLE t (who text); INSERT INTO t VALUES ('copied')")
    sql(
        clerk,
        """CREATE TABLE t (who text);
        CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN NEW.who = current_user; RETURN NEW; END $$;
        CREATE TRIGGER sign BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION public.sign();
        ALTER TABLE t ENABLE ALWAYS TRIGGER sign""",
    )
    subscribe(shard, publisher, "")
    catch_up(ours, publisher)
    sql(publisher, "INSERT INTO t VALUES ('streamed')")
    catch_up(ours, publisher)
    assert shard.sql("SELECT who FROM t") == [("clerk",), ("clerk",)]
    assert sql(clerk, "SELECT subname, subconninfo FROM pg_subscription") == [("s", None)]
    for statement in (f"{create} feed", "ALTER SUBSCRIPTION s DISABLE", "DROP SUBSCRIPTION s"):
        assert refusal(clerk, statement) == "42501"
    for statement, code in {
        f"{create} missing": "42704",
        f"{create} feed WITH (slot_name = 's')": "42710",
        f"{create} feed WITH (slot_name = 'a\"b')": "42602",
        f"{create} feed WITH (two_phase)": "0A000",
        f"{create} feed WITH (colour = 1)": "42601",
        f"{create} feed WITH (origin)": "42601",
        f"BEGIN; {create} feed": "25001",
        "CREATE SUBSCRIPTION other CONNECTION 'nonsense' PUBLICATION feed": "42601",
        f"CREATE SUBSCRIPTION other CONNECTION '{publisher} password=wrong' PUBLICATION feed": "08006",
        "ALTER SUBSCRIPTION s OWNER TO clerk": "42501",
        "ALTER SUBSCRIPTION s SET (slot_name = NONE)": "55000",
        "ALTER SUBSCRIPTION s DROP PUBLICATION feed": "42P17",
        "BEGIN; DROP SUBSCRIPTION s": "25001",
        "DO $$ BEGIN DROP SUBSCRIPTION s; END $$": "25001",
    }.items():
        assert refusal(ours, statement) == code, statement

    shard.sql("ALTER SUBSCRIPTION s RENAME TO renamed; COMMENT ON SUBSCRIPTION renamed IS 'why'")
    psql = [postgres_program("psql"), "-X", "-v", "ON_ERROR_STOP=1"]
    assert "{feed}" in subprocess.check_output([*psql, "-c", r"\dRs+", ours], text=True)
    dump = subprocess.check_output([postgres_program("pg_dump"), "--no-owner", "--no-privileges", ours])
    subprocess.run([*psql, postgres], input=dump, check=True)
    shown = """SELECT subname, subconninfo, subslotname, subpublications, substream,
        obj_description(oid, 'pg_subscription') FROM pg_subscription"""
    assert sql(postgres, shown) == shard.sql(shown)
