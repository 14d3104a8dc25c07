"""An open bug of a PostgreSQL subscriber's first copy. It shows with PostgreSQL as the publisher too."""

from pathlib import Path

from harness import eventually, sql
from known_issues import known_issue, shows_the_bug
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from relay import Relay

from tests.cluster import test_subscription_backlogs

source, any_source = test_subscription_backlogs.source, test_subscription_backlogs.any_source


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
