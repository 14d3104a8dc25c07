"""Open bugs in which a fault stops a subscriber's first copy."""

from pathlib import Path

from harness import eventually, sql
from known_issues import known_issue, shows_the_bug
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from relay import Relay

from tests.cluster import test_subscription_backlogs, test_subscriptions

source, any_source = test_subscription_backlogs.source, test_subscription_backlogs.any_source
publisher = test_subscriptions.publisher


@known_issue("PostgreSQL asks for a slot that it has dropped, if the answer to that was lost")
def test_a_first_copy_ends_though_its_last_answer_is_lost(any_source, postgres, folder):
    table = "CREATE TABLE payments (id int PRIMARY KEY)"
    sql(any_source, f"{table}; CREATE PUBLICATION feed FOR TABLE payments; INSERT INTO payments VALUES (1)")
    for statement in (table, "ALTER SYSTEM SET wal_retrieve_retry_interval = 100", "SELECT pg_reload_conf()"):
        sql(postgres, statement)
    login = conninfo_to_dict(any_source) | {"sslmode": "disable"}
    if "passfile" in login:
        login["password"] = Path(login.pop("passfile")).read_text().splitlines()[0].split(":")[-1]
    with Relay(login["host"], login["port"], last_words=b"DROP_REPLICATION_SLOT\0") as relay:
        source = make_conninfo(**login | {"port": relay.port})
        sql(postgres, f"CREATE SUBSCRIPTION copy CONNECTION '{source}' PUBLICATION feed")
        eventually("the copy's slot is dropped", relay.silent.is_set)
    sql(postgres, f"ALTER SUBSCRIPTION copy CONNECTION '{make_conninfo(**login)}'")

    def is_ready():
        return sql(postgres, "SELECT srsubstate FROM pg_subscription_rel") == [("r",)]

    log = folder / "postgres/server.txt"
    eventually("it has tried again", lambda: is_ready() or "does not exist" in log.read_text())
    with shows_the_bug():
        assert is_ready()


@known_issue("the parts of a cut first copy are deleted only if they are all that the table has")
def test_a_first_copy_goes_on_beside_rows_of_others(lone_node, publisher):
    table = "CREATE TABLE notes AS SELECT 'own'::text AS body"
    test_subscriptions.cut_first_copy_between_parts(lone_node, publisher, table)

    def is_copied():
        return lone_node.sql("SELECT count(*) FROM notes") == [(20_001,)]

    eventually("a decision", lambda: "only a part" in lone_node.heard("status").stdout or is_copied())
    copied = is_copied()
    with shows_the_bug():
        assert copied
