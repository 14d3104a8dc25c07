"""Open bugs in which a valid statement is refused, or gets an error of the wrong class."""

import asyncio

import asyncpg
import psycopg
from harness import STEADY, connect, eventually, running_release
from known_issues import known_issue, shows_the_bug


def outcome(session, statement):
    """Its first value, its tag or its SQLSTATE."""
    try:
        cursor = session.execute(statement)
        return cursor.fetchone()[0] if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


def outcome_on(shard, statement):
    with connect(shard.conninfo(), autocommit=True) as session:
        return outcome(session, statement)


def asyncpg_outcome(shard, statement, *arguments):
    named = psycopg.conninfo.conninfo_to_dict(shard.conninfo())

    async def ask():
        link = await asyncpg.connect(**{key: named[key] for key in ("host", "port", "user", "passfile")})
        try:
            return await link.fetchval(statement, *arguments)
        except (asyncpg.OutdatedSchemaCacheError, asyncpg.DataError) as error:
            return error
        finally:
            link.terminate()

    return asyncio.run(ask())


@known_issue("a parameter of type void, which JDBC sends for a call's result, counts as an argument")
def test_a_call_as_jdbc_sends_it(lone_node):
    void, integer = 2278, 23
    lone_node.sql("CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql AS 'SELECT n'")
    with connect(lone_node.conninfo(), autocommit=True) as session:
        result = session.pgconn.exec_params(b"select * from pay($1, $2)", [None, b"7"], [void, integer])
    with shows_the_bug():
        assert (result.error_message or result.get_value(0, 0)) == b"7"


@known_issue("a binary row names a domain's base type, and the catalog the domain")
def test_asyncpg_reads_a_row_with_a_domain(lone_node):
    lone_node.sql("CREATE DOMAIN amount AS bigint; CREATE TABLE accounts (id int, balance amount)")
    lone_node.sql("INSERT INTO accounts VALUES (1, 10)")
    row = asyncpg_outcome(lone_node, "SELECT a FROM accounts a")
    with shows_the_bug():
        assert row == (1, 10)


@known_issue("the oid of a composite type does not fit asyncpg's signed number")
def test_asyncpg_sends_a_nested_row(lone_node):
    lone_node.sql("CREATE TYPE cash AS (units int); CREATE TYPE leg AS (account int, moved cash)")
    account = asyncpg_outcome(lone_node, "SELECT ($1::leg).account", (7, (100,)))
    with shows_the_bug():
        assert account == 7


@known_issue("a partition's row is not taken for one of its parent's type")
def test_a_partitions_trigger_passes_its_row_on(lone_node):
    lone_node.sql("""CREATE TABLE entries (month int, amount int) PARTITION BY LIST (month);
        CREATE TABLE other_entries PARTITION OF entries DEFAULT;
        CREATE FUNCTION fee(e entries) RETURNS int LANGUAGE sql AS 'SELECT e.amount / 100';
        CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.amount := NEW.amount + fee(NEW); RETURN NEW; END';
        CREATE TRIGGER charge BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION charge()""")
    amount = outcome_on(lone_node, "INSERT INTO entries VALUES (1, 100) RETURNING amount")
    with shows_the_bug():
        assert amount == 101


@known_issue("CREATE TABLE AS checks a domain again for the NULL of an outer join")
def test_an_outer_join_over_a_not_null_domain_is_stored(lone_node):
    lone_node.sql("""CREATE DOMAIN amount AS numeric NOT NULL; CREATE TABLE entries (id int, amount amount);
        CREATE TABLE accounts AS SELECT 1 AS id""")
    tag = outcome_on(lone_node, "CREATE TABLE report AS SELECT * FROM accounts LEFT JOIN entries USING (id)")
    with shows_the_bug():
        assert tag == "SELECT 1"


@known_issue("each call of a function with a SET clause is charged until its transaction ends")
def test_a_set_clause_keeps_no_memory(new_shard):
    shard = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    clause = "SET search_path = public, pg_temp"
    shard.sql(f"""CREATE FUNCTION fee(n int) RETURNS int LANGUAGE plpgsql {clause} AS 'BEGIN RETURN 1; END';
        CREATE FUNCTION fees() RETURNS bigint LANGUAGE sql {clause}
            AS 'SELECT sum(fee(n)) FROM generate_series(1, 600000) n'""")
    fees = outcome_on(shard, "SELECT fees()")
    with shows_the_bug():
        assert fees == 600000


@known_issue("a load keeps buffers for each partition, which do not spill")
def test_a_load_into_many_partitions_fits_its_memory(new_shard):
    shard = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("""CREATE TABLE entries (id bigint, day int, memo text, PRIMARY KEY (id, day))
            PARTITION BY LIST (day); CREATE INDEX ON entries (memo)""")
        for day in range(200):
            session.execute(f"CREATE TABLE entries_{day} PARTITION OF entries FOR VALUES IN ({day})")
        rows = "SELECT n, n % 200, lpad(n::text, 30) FROM generate_series(1, 800000) n"
        tag = outcome(session, f"INSERT INTO entries {rows}")
    with shows_the_bug():
        assert tag == "INSERT 0 800000"


@known_issue("a snapshot that is too old for a dropped partition gets 42704, which no client retries")
def test_a_standbys_old_snapshot_of_a_dropped_partition_can_be_retried(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY, "standby_hold_time=1s"])
    shard.sql("""CREATE TABLE ticks (n int);
        CREATE TABLE entries (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM (0) TO (5000);
        CREATE TABLE new_entries PARTITION OF entries DEFAULT;
        INSERT INTO entries SELECT generate_series(1, 10000)""")
    shard.await_replay()
    with connect(shard.conninfo("n2"), autocommit=True) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM ticks; SAVEPOINT begun")
        shard.sql("DROP TABLE old_entries")
        seen = []

        def refused_often():
            shard.sql("INSERT INTO ticks VALUES (1)")
            shard.await_replay()
            seen.append(outcome(report, f"SELECT count(*) AS try_{len(seen)} FROM entries WHERE id > 0"))
            report.execute("ROLLBACK TO begun")
            return len(seen) - seen.count(10000) >= 20

        eventually("the snapshot is too old", refused_often)
    with shows_the_bug():
        assert set(seen) <= {10000, "40001"}


@known_issue("in a shard of 0.4.0, GRANT TRIGGER does nothing until the first function")
def test_a_grant_of_trigger_holds_once_the_upgrade_is_finished(new_shard):
    with running_release("0.4.0"):
        shard = new_shard().up(standbys=0)
        shard.sql("CREATE TABLE payments (id int); CREATE ROLE migrator")
        shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1")
    shard.primary()
    assert shard.heard("node", "finish-upgrade").returncode == 0
    shard.sql("GRANT TRIGGER ON payments TO migrator")
    holds = outcome_on(shard, "SELECT has_table_privilege('migrator', 'payments', 'TRIGGER')")
    with shows_the_bug():
        assert holds is True
