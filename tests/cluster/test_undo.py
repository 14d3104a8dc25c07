"""The steps of "Roll the shard back" in docs/recovery.md, under load."""

import subprocess

import pytest
from harness import Payments, eventually, position, require_tool

FILL = "INSERT INTO accounts SELECT n, 'holder ' || n FROM generate_series(1, 60000) AS n"
TOTAL = "SELECT count(*), sum(id)::bigint FROM accounts"


def test_a_mistake_is_found_mended_from_a_copy_and_rolled_back(new_shard, shard):
    shard.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, holder text)")
    shard.sql(FILL)
    shard.sql(Payments.TABLE)
    whole, conninfo, repo = shard.sql(TOTAL), shard.conninfo(), shard.dir / "repo"
    with Payments(conninfo) as load:
        load.await_more()
        shard.run("backup", "create")
        shard.sql("DELETE FROM accounts WHERE id <= 50000")
        load.await_more()
        shard.run("backup", "create")
        mistake = shard.json("log", "--min-rows", 1000, "--table", "accounts")[-1]
        assert mistake["rows"] == 50000
        assert mistake["writes"][0] == {"action": "delete", "table": "accounts", "key": "(id)=(1)"}
        target = ("--before-commit", mistake["lsn"])

        copy = new_shard("copy").up("--from-repo", repo, *target, standbys=0)
        psql = require_tool("psql")
        dump = "COPY (SELECT * FROM accounts WHERE id <= 50000) TO STDOUT"
        rows = subprocess.run([psql, copy.conninfo(), "-c", dump], check=True, capture_output=True).stdout
        subprocess.run([psql, conninfo, "-c", "COPY accounts FROM STDIN"], input=rows, check=True)
        assert shard.sql(TOTAL) == whole
        paid_before = copy.sql("SELECT id FROM payments ORDER BY id")
        copy.down()
        load.await_more()
    paid_in_all, abandoned = shard.sql("SELECT count(*) FROM payments"), shard.status()["timeline"]

    assert "is running" in shard.refusal("rollback", "n2", "--yes")
    for node in (*shard.standbys(), shard.primary()):
        shard.run("cluster", "stop", node)
    assert "just restored" in shard.refusal("rollback", "n2", "--yes")
    assert "--reuse" in shard.refusal("restore", *target, "--into", shard.dir / "n2")
    (shard.dir / "n2/notice").touch()
    shard.run("restore", "--reuse", *target, "--into", shard.dir / "n2")
    assert not (shard.dir / "n2/notice").exists()  # A new shard would take it for one of its own.
    for point in ("before_record", "after_record"):
        cut_short = shard.run(
            "rollback", "n2", "--yes", env={"TIDELINE_FAULTS": f"rollback.{point}=fail"}, check=False
        )
        assert cut_short.returncode == 1
    assert f"--timeline {abandoned}" in shard.run("rollback", "n2", "--yes").stdout
    shard.run("cluster", "up")

    assert shard.conninfo() == conninfo
    for node in ("n1", "n2", "n3"):
        assert shard.sql(TOTAL, node=node) == whole
        assert shard.sql("SELECT id FROM payments ORDER BY id", node=node) == paid_before
    shard.sql("INSERT INTO accounts VALUES (0, 'after the rollback')")
    shard.run("compare")
    shard.run("backup", "create", "--incremental")
    shard.run("backup", "verify", "--work-dir", shard.dir)
    assert "histories" not in " ".join(shard.status()["problems"])
    present = new_shard("present").up("--from-repo", repo, standbys=0)
    assert present.sql("SELECT count(*) FROM accounts") == [(60001,)]
    former = new_shard("former").up("--from-repo", repo, "--timeline", abandoned, standbys=0)
    assert former.sql("SELECT count(*) FROM payments") == paid_in_all


def test_the_log_lists_commits_by_time_table_and_size(lone_node):
    shard = lone_node
    shard.sql("CREATE TABLE accounts (id bigint PRIMARY KEY, holder text)")
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    time = shard.sql("SELECT clock_timestamp()")[0][0].isoformat()
    shard.sql("INSERT INTO payments VALUES (2, 1), (3, 1)")
    shard.sql("DROP TABLE accounts")
    shard.await_archive()

    def keys(*words):
        commits = shard.json("log", "--table", "payments", *words)
        return [[write["key"] for write in commit["writes"]] for commit in commits]

    first, second = ["(id)=(1)"], ["(id)=(2)", "(id)=(3)"]
    assert keys() == [first, second]
    assert keys("--until", time) == [first]
    assert keys("--since", time) == keys("--min-rows", 2) == keys("--limit", 1) == [second]
    [drop] = shard.json("log", "--min-rows", 1000, "--table", "accounts")
    assert "drop accounts" in shard.run("log", "--from-lsn", drop["lsn"]).stdout
    plan = shard.json("restore", "--dry-run", "--before-commit", drop["lsn"])
    assert position(plan["target_lsn"]) < position(drop["lsn"])
    assert "no commit at" in shard.refusal("restore", "--dry-run", "--before-commit", "0/11")

    eventually(
        "the range passes the last commit", lambda: shard.status()["restorable"]["to_time"] > drop["time"]
    )
    for end in ("from_time", "to_time"):
        shard.run("restore", "--dry-run", "--to-time", shard.status()["restorable"][end])
    shard.down()
    assert "drop accounts" in shard.run("log").stdout


def test_the_log_finds_changes_of_a_tables_definition_and_a_table_by_its_former_name(lone_node):
    def commit(statement):
        lone_node.sql(statement)
        lone_node.await_archive()
        return lone_node.json("log", "--limit", 1)[0]["lsn"]

    def found(table, *words):
        return [each["lsn"] for each in lone_node.json("log", "--table", table, *words)]

    commit("CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12, 2), iban text)")
    commit("CREATE TABLE other (id int PRIMARY KEY)")
    filled = commit("INSERT INTO accounts SELECT n, 10.49, 'x' FROM generate_series(1, 2000) n")
    dropped = commit("ALTER TABLE accounts DROP COLUMN iban")
    rounded = commit("ALTER TABLE accounts ALTER balance TYPE numeric(12, 0)")
    commit("ALTER TABLE other ADD note text")
    deleted = commit("DELETE FROM accounts")
    assert found("accounts") == [filled, dropped, rounded, deleted]

    renamed = commit("ALTER TABLE accounts RENAME TO former")
    commit("CREATE TABLE accounts (id int); INSERT INTO other VALUES (1)")
    assert found("accounts") == found("former") == [filled, dropped, rounded, deleted, renamed]
    for bound in ([], ["--to-lsn", deleted]):
        assert found("accounts", "--min-rows", 1000, *bound) == [filled, rounded, deleted]


MANY = "INSERT INTO other SELECT generate_series(1, 40); "
RENAME = "ALTER TABLE accounts RENAME TO former"
LONG_MIGRATION = "".join(f"CREATE TABLE t{n} (id int PRIMARY KEY); " for n in range(100))


@pytest.mark.parametrize(
    "migration",
    [
        pytest.param([RENAME, "DROP TABLE former"], id="renamed and dropped"),
        pytest.param([f"{RENAME}; DROP TABLE former"], id="at once"),
        pytest.param([RENAME, "ALTER TABLE former RENAME TO old", "TRUNCATE old"], id="renamed twice"),
        pytest.param([MANY + RENAME], id="late"),
        pytest.param([MANY + "CREATE SCHEMA old; ALTER TABLE accounts SET SCHEMA old"], id="moved late"),
        pytest.param([LONG_MIGRATION + RENAME], id="very late"),
        pytest.param(["ALTER SCHEMA books RENAME TO old"], id="schema renamed"),
        pytest.param(["ALTER SCHEMA books RENAME TO old", "ALTER TABLE old.accounts RENAME TO a"], id="both"),
    ],
)
def test_the_log_finds_a_table_by_a_name_that_it_has_lost(lone_node, migration):
    def commit(statement):
        lone_node.sql(f"SET search_path = books; {statement}")
        lone_node.await_archive()
        return lone_node.json("log", "--limit", 1)[0]["lsn"]

    commit("CREATE SCHEMA books; CREATE TABLE accounts (id int PRIMARY KEY)")
    commit("CREATE TABLE other (id int PRIMARY KEY)")
    filled = commit("INSERT INTO accounts VALUES (1)")
    unrelated = commit("INSERT INTO other VALUES (0)")
    for statement in migration:
        commit(statement)
    for bound in ([], ["--to-lsn", unrelated]):
        found = [each["lsn"] for each in lone_node.json("log", "--table", "books.accounts", *bound)]
        assert filled in found
        assert unrelated not in found or migration[0].startswith(LONG_MIGRATION)


def test_the_log_finds_a_table_whose_name_needs_quotes(lone_node):
    lone_node.sql('CREATE SCHEMA "Books"; CREATE TABLE "Books"."order" (id int PRIMARY KEY)')
    lone_node.sql('INSERT INTO "Books"."order" VALUES (1)')
    lone_node.await_archive()
    for name in ("Books.order", '"Books"."order"'):
        assert [each["certain"] for each in lone_node.json("log", "--table", name)] == [True]


def test_the_log_names_a_table_by_its_schema_and_an_enum_by_its_label(lone_node):
    lone_node.sql("CREATE SCHEMA books; CREATE TYPE state AS ENUM ('open', 'held')")
    lone_node.sql("CREATE TABLE books.totals (state state PRIMARY KEY)")
    lone_node.sql("INSERT INTO books.totals VALUES ('held')")
    lone_node.await_archive()
    [commit] = lone_node.json("log", "--table", "books.totals")
    assert commit["writes"] == [{"action": "insert", "table": "books.totals", "key": "(state)=(held)"}]


def test_the_log_follows_a_rename_that_an_old_release_did_not_record_or_warns(stored_node):
    shard = stored_node("late-rename")
    shard.await_archive()
    [filled] = [each for each in shard.json("log", "--table", "former") if each["rows"] == 1]
    assert filled["lsn"] in [each["lsn"] for each in shard.json("log", "--table", "accounts")]

    shard.sql("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (2)")
    shard.await_archive()
    assert "did not record every rename" in shard.run("log", "--table", "accounts").stderr


def test_a_restored_shard_gives_no_transaction_the_id_of_one_that_it_lacks(new_shard, lone_node):
    [(kept,)] = lone_node.sql("SELECT txid_current()")
    lone_node.run("restore-point", "here")
    # More than one logged range of numbers.
    lone_node.sql("DO 'BEGIN FOR i IN 1..5000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP; END'")
    [(lost,)] = lone_node.sql("SELECT txid_current()")
    lone_node.await_archive()

    copy = new_shard("copy").up("--from-repo", lone_node.dir / "repo", "--to-name", "here", standbys=0)
    assert copy.sql("SELECT txid_current()")[0][0] > lost
    assert copy.sql(f"SELECT txid_status({kept}), txid_status({lost})") == [("committed", None)]
