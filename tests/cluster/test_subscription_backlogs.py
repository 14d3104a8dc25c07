"""Changes bear the names and identities of their time, which need not be those of the subscription."""

import contextlib

import pytest
from harness import connect, eventually, sql

from tests.cluster import test_subscription_set_ups
from tests.cluster.test_subscription_set_ups import PLAIN, on_both, outcome, subscribe
from tests.cluster.test_subscriptions import catch_up

BY_DAY = """CREATE TABLE t (id int NOT NULL, day int, note text) PARTITION BY LIST (day);
    CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (1);
    CREATE TABLE rest PARTITION OF t (PRIMARY KEY (id)) DEFAULT;
    ALTER TABLE t REPLICA IDENTITY FULL"""
VIA_ROOT = "ALL TABLES WITH (publish_via_partition_root)"
WHOLE_ROWS = "ALTER TABLE t1 REPLICA IDENTITY FULL; ALTER TABLE rest REPLICA IDENTITY FULL"
ATTACH = "ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)"

source = test_subscription_set_ups.source


def follow_and_pause(shard, source, schema, published):
    subscribe(shard, source, schema, published)
    assert outcome(shard, source) == "caught up"
    shard.sql("ALTER SUBSCRIPTION s DISABLE")
    # That only asks the stream to end. One that still met the backlog could leave its error on show.
    eventually("it has ended", lambda: not shard.sql("SELECT 1 FROM pg_stat_subscription WHERE pid > 0"))


@pytest.mark.parametrize("kind", ["postgresql", "shard"])
def test_a_table_that_is_filled_and_then_attached_must_be_attached_here(lone_node, new_shard, request, kind):
    if kind == "shard":
        source = new_shard("source").up(standbys=0).conninfo()
    else:
        source = request.getfixturevalue("source")
    follow_and_pause(lone_node, source, BY_DAY, VIA_ROOT)
    on_both(lone_node, source, "CREATE TABLE t2 (LIKE t1 INCLUDING ALL)")
    for statement in ("INSERT INTO t2 VALUES (1, 2), (2, 2)", ATTACH, "DELETE FROM t WHERE id = 2"):
        sql(source, statement)
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    assert "are now published as" in outcome(lone_node, source)
    lone_node.sql(ATTACH)
    catch_up(lone_node.conninfo(), source)
    assert lone_node.sql("SELECT id FROM t") == [(1,)]


def test_a_table_that_was_attached_before_the_first_copy_is_not_doubled(lone_node, source):
    subscribe(lone_node, source, BY_DAY, VIA_ROOT, "WITH (enabled = false)")
    on_both(lone_node, source, "CREATE TABLE t2 (LIKE t1)")
    sql(source, "INSERT INTO t2 VALUES (1, 2)")
    on_both(lone_node, source, ATTACH)
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("SELECT id FROM t") == [(1,)]


def test_nor_is_it_if_0_5_0_made_that_copy(sample):
    def recipe(shard, publisher):
        source = publisher.conninfo()
        subscribe(shard, source, f"{BY_DAY}; CREATE TABLE u (id int)", VIA_ROOT, "WITH (enabled = false)")
        on_both(shard, source, "CREATE TABLE t2 (LIKE t1)")
        sql(source, "INSERT INTO t2 VALUES (1, 2)")
        on_both(shard, source, ATTACH)
        with contextlib.closing(connect(shard.conninfo())) as obstacle:
            obstacle.execute("LOCK u")
            shard.sql("ALTER SUBSCRIPTION s ENABLE")
            eventually("one table is copied", lambda: shard.sql("TABLE t"))
            shard.sql("ALTER SUBSCRIPTION s DISABLE")  # The publisher's port will be another test's.
            shard.kill("n1")

    old = sample("0.5.0", recipe, shards=("shard", "publisher"))
    shard, source = old.start(), old.start("publisher").conninfo()
    shard.sql(f"ALTER SUBSCRIPTION s CONNECTION $${source}$$; ALTER SUBSCRIPTION s ENABLE")
    result = outcome(shard, source)
    assert shard.sql("SELECT id FROM t") == [(1,)]
    assert "may have brought already" in result
    shard.sql(f"DROP TABLE t; {BY_DAY}; CREATE TABLE t2 (LIKE t1); {ATTACH}")
    shard.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    catch_up(shard.conninfo(), source)
    assert shard.sql("SELECT id FROM t") == [(1,)]


@pytest.mark.parametrize("copies", [False, True])
@pytest.mark.parametrize("via_root", [False, True])
def test_a_backlog_outlasts_a_change_of_the_published_names(lone_node, source, via_root, copies):
    follow_and_pause(lone_node, source, BY_DAY, f"TABLE t WITH (publish_via_partition_root = {via_root})")
    sql(source, "INSERT INTO t VALUES (1, 1)")
    sql(source, f"ALTER PUBLICATION feed SET (publish_via_partition_root = {not via_root})")
    lone_node.sql(f"ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = {copies})")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("SELECT id FROM t") == [(1,)]


def test_a_table_that_is_filled_and_then_renamed_must_be_copied(lone_node, source):
    follow_and_pause(lone_node, source, PLAIN, "ALL TABLES")
    on_both(lone_node, source, "CREATE TABLE fresh (LIKE t INCLUDING ALL)")
    sql(source, "INSERT INTO fresh VALUES (1); DROP TABLE t; ALTER TABLE fresh RENAME TO t")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    assert "are now published as" in outcome(lone_node, source)
    lone_node.sql(f"DROP TABLE t, fresh; {PLAIN}; ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    catch_up(lone_node.conninfo(), source)
    assert lone_node.sql("TABLE t") == [(1,)]


@pytest.mark.parametrize(
    "here", [BY_DAY, "CREATE TABLE t (id int, day int, note text)"], ids=["alike", "plain"]
)
def test_a_deletion_does_not_take_a_row_of_another_partition(lone_node, source, here):
    sql(source, BY_DAY)
    lone_node.sql(here)
    subscribe(lone_node, source, "SELECT", VIA_ROOT, "WITH (copy_data = false)")
    sql(source, "INSERT INTO t VALUES (1, 1, 'deleted'), (1, NULL, NULL)")
    sql(source, "DELETE FROM t WHERE day = 1")
    assert "several partitions" in outcome(lone_node, source)
    assert lone_node.sql("SELECT count(*) FROM t") == [(2,)]


def test_a_row_with_a_large_value_is_found_by_its_partitions_key(lone_node, source):
    subscribe(lone_node, source, BY_DAY, VIA_ROOT, "WITH (copy_data = false)")
    sql(source, "INSERT INTO t SELECT 1, 5, string_agg(md5(n::text), '') FROM generate_series(1, 500) n")
    sql(source, "UPDATE t SET day = 6")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t") == sql(source, "TABLE t")


@pytest.fixture(params=["postgresql", "shard"])
def any_source(request, new_shard):
    if request.param == "shard":
        return new_shard("source").up(standbys=0).conninfo()
    return request.getfixturevalue("source")


def assert_catches_up(shard, source):
    shard.sql("ALTER SUBSCRIPTION s ENABLE")
    assert outcome(shard, source) == "caught up"
    assert shard.sql("TABLE t ORDER BY 1, 2") == sql(source, "TABLE t ORDER BY 1, 2")


@pytest.mark.parametrize("of_parent", ["FULL", "DEFAULT"])
def test_a_whole_row_is_found_though_another_partition_has_its_key(lone_node, any_source, of_parent):
    schema = f"{BY_DAY}; {WHOLE_ROWS}; ALTER TABLE t REPLICA IDENTITY {of_parent}"
    follow_and_pause(lone_node, any_source, schema, VIA_ROOT)
    sql(any_source, "INSERT INTO t VALUES (1, 1, 'kept'), (1, NULL, NULL); DELETE FROM t WHERE day IS NULL")
    assert_catches_up(lone_node, any_source)


def test_a_key_is_not_taken_for_a_whole_row_after_a_change_of_identity(lone_node, any_source):
    follow_and_pause(lone_node, any_source, BY_DAY, VIA_ROOT)
    sql(any_source, "INSERT INTO t VALUES (1, 1, 'deleted'), (1, NULL, NULL)")
    sql(any_source, f"DELETE FROM t WHERE day = 1; {WHOLE_ROWS}")
    lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
    assert "several partitions" in outcome(lone_node, any_source)


@pytest.mark.parametrize(
    "migration",
    [
        "CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id, day)) FOR VALUES IN (2)",
        "ALTER TABLE t RENAME id TO number",
    ],
    ids=["other key", "renamed key"],
)
def test_a_row_is_found_by_the_key_that_its_partition_had_then(lone_node, any_source, migration):
    follow_and_pause(lone_node, any_source, BY_DAY, VIA_ROOT)
    sql(any_source, "INSERT INTO t VALUES (1, 1, 'old'); UPDATE t SET note = 'new'")
    sql(any_source, migration)
    assert_catches_up(lone_node, any_source)


def test_a_row_is_found_among_unlike_keys_unless_they_name_two(lone_node, any_source):
    by_note = "CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (note)) FOR VALUES IN (2)"
    follow_and_pause(lone_node, any_source, f"{BY_DAY}; {by_note}", VIA_ROOT)
    updates = "UPDATE t SET id = 3 WHERE day = 2; UPDATE t SET note = '{}' WHERE day = 1"
    sql(any_source, "INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b');" + updates.format("c"))
    assert_catches_up(lone_node, any_source)
    sql(any_source, updates.format("b"))
    assert "several partitions" in outcome(lone_node, any_source)


def test_a_parent_is_truncated_alone_if_its_childs_copy_is_later(lone_node, source):
    schema = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY REFERENCES t)"
    subscribe(lone_node, source, schema, "ALL TABLES", "WITH (enabled = false)")
    sql(source, "INSERT INTO t VALUES (1); INSERT INTO u VALUES (1)")
    with connect(lone_node.conninfo()) as obstacle:
        obstacle.execute("LOCK u")
        lone_node.sql("ALTER SUBSCRIPTION s ENABLE")
        eventually("the parent is copied", lambda: lone_node.sql("TABLE t"))
        sql(source, "TRUNCATE t, u; INSERT INTO t VALUES (2); INSERT INTO u VALUES (2)")
    catch_up(lone_node.conninfo(), source)
    assert lone_node.sql("TABLE t UNION ALL TABLE u") == [(2,), (2,)]

    lone_node.sql("CREATE TABLE own (id int REFERENCES t)")
    sql(source, "TRUNCATE t, u")
    assert "cannot truncate" in outcome(lone_node, source)


@pytest.mark.parametrize(
    ("there", "here", "value"),
    [
        ("numeric[]", "numeric(5, 1)[]", "{1.55}"),
        ("text", "varchar(3)", "ab    "),
        ("text[]", "varchar(3)[]", '{"ab    "}'),
    ],
)
def test_a_row_without_a_key_is_found_as_its_column_took_it(lone_node, source, there, here, value):
    sql(source, f"CREATE TABLE t (v {there}); ALTER TABLE t REPLICA IDENTITY FULL")
    sql(source, "CREATE PUBLICATION feed FOR TABLE t")
    lone_node.sql(f"CREATE TABLE t (v {here})")
    lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION feed WITH (copy_data = false)")
    sql(source, f"INSERT INTO t VALUES ('{value}'); UPDATE t SET v = v; DELETE FROM t")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("TABLE t") == []


def test_a_value_that_its_column_refuses_does_not_pass_for_its_start(lone_node, source):
    sql(source, "CREATE TABLE t (v text); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES ('abcd')")
    sql(source, "CREATE PUBLICATION feed FOR TABLE t")
    lone_node.sql("CREATE TABLE t (v varchar(3)); INSERT INTO t VALUES ('abc')")
    lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION feed WITH (copy_data = false)")
    sql(source, "DELETE FROM t")
    assert "is missing" in outcome(lone_node, source)


@pytest.mark.parametrize("here", ["varchar(3)", "char(3)"])
def test_a_row_with_cut_spaces_is_told_from_an_equal_one(lone_node, source, here):
    sql(source, "CREATE TABLE t (amount numeric, v text); ALTER TABLE t REPLICA IDENTITY FULL")
    sql(source, "CREATE PUBLICATION feed FOR TABLE t")
    lone_node.sql(f"CREATE TABLE t (amount numeric, v {here})")
    lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION $${source}$$ PUBLICATION feed WITH (copy_data = false)")
    sql(source, "INSERT INTO t VALUES (1.0, 'ab    '), (1.00, 'ab    '), (1.000, 'ab    ')")
    sql(source, "DELETE FROM t WHERE scale(amount) = 2")
    assert outcome(lone_node, source) == "caught up"
    assert lone_node.sql("SELECT scale(amount) FROM t ORDER BY 1") == [(1,), (3,)]
