import subprocess
from pathlib import Path

import pytest
from harness import PATIENCE_S, sql
from postgres import postgres_program

LONG_RUN_S = 5 * PATIENCE_S  # Some runs commit a thousand times in a row.
LEDGER = Path(__file__).with_name("ledger.sql")
DESCRIPTIONS = [
    r"\d accounts",
    r"\d postings",
    r'\d "Audit log"',
    r"\d one_open",
    r"\d postings_id_seq",
    r"\d batches",
    r"\d+ accounts",
]
CONTENTS = [
    "TABLE accounts ORDER BY id",
    "TABLE postings ORDER BY id",
    'TABLE "Audit log" ORDER BY at',
    "SELECT nextval('batches'), nextval('postings_id_seq')",
    "SELECT obj_description('accounts'::regclass, 'pg_class')",
    "INSERT INTO accounts (holder) VALUES ('new') RETURNING id, currency, balance",
    "INSERT INTO postings (account) VALUES (2) ON CONFLICT (account) WHERE state = 'open' DO NOTHING",
]


def run(*command, succeeds=True):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=LONG_RUN_S)
    assert (done.returncode == 0) == succeeds, done.stderr
    return done.stdout if succeeds else done.stderr


def psql(tools, conninfo, *commands, file=None, succeeds=True):
    flags = ["-f", file] if file else [word for command in commands for word in ("-c", command)]
    return run(tools / "psql", "-X", "-v", "ON_ERROR_STOP=1", conninfo, *flags, succeeds=succeeds)


def test_psql_describes_a_schema_as_it_does_on_postgres(tools, lone_node, postgres):
    ours = lone_node.conninfo()
    for conninfo in (postgres, ours):
        psql(tools, conninfo, file=LEDGER)
    assert psql(tools, ours, *DESCRIPTIONS) == psql(tools, postgres, *DESCRIPTIONS)
    for listing in (r"\dt", r"\di", r"\ds", r"\d", r"\dt+", r"\di+"):
        owned_by = [psql(tools, conninfo, r"\a", listing).splitlines() for conninfo in (ours, postgres)]
        without_owner = [[line.split("|")[:3] for line in lines] for lines in owned_by]
        assert without_owner[0] == without_owner[1]
    assert "Superuser" in psql(tools, ours, r"\du")
    assert "pg_default" in psql(tools, ours, r"\l+")
    assert "UTF8" in psql(tools, ours, r"\l")
    assert psql(tools, ours, r"\dp") == psql(tools, postgres, r"\dp").replace("postgres", "tideline")


@pytest.mark.parametrize("flags", [[], ["--inserts"]], ids=["copy", "inserts"])
def test_a_dump_loads_and_reads_back_the_same(flags, folder, lone_node, postgres):
    tools, ours = postgres_program("psql").parent, lone_node.conninfo()
    psql(tools, postgres, file=LEDGER)
    run(tools / "pg_dump", "--no-owner", *flags, "-f", folder / "dump.sql", postgres)
    psql(tools, ours, file=folder / "dump.sql")
    for command in DESCRIPTIONS + CONTENTS:
        assert psql(tools, ours, command) == psql(tools, postgres, command)


def test_a_dump_with_an_operator_is_refused_by_name_and_loads_nothing(folder, lone_node, postgres):
    tools, ours, dump = postgres_program("psql").parent, lone_node.conninfo(), folder / "dump.sql"
    sql(postgres, "CREATE TABLE accounts (id int PRIMARY KEY)")
    sql(postgres, "CREATE OPERATOR === (FUNCTION = int4eq, LEFTARG = int, RIGHTARG = int)")
    run(tools / "pg_dump", "--no-owner", "-f", dump, postgres)
    flags = ["-X", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", "--single-transaction"]
    complaint = run(tools / "psql", *flags, "-f", dump, ours, succeeds=False)
    assert "0A000" in complaint and "OPERATOR" in complaint.upper()
    assert sql(ours, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'") == [(0,)]


def test_psql_copies_out_and_in_and_loads_nothing_of_a_bad_file(tools, folder, lone_node):
    ours, file = lone_node.conninfo(), folder / "postings"
    psql(tools, ours, file=LEDGER)
    before = psql(tools, ours, CONTENTS[1])
    for options in ("", "binary", "csv header", "with (format csv, header)"):
        psql(tools, ours, rf"\copy postings to '{file}' {options}", "TRUNCATE postings")
        assert psql(tools, ours, rf"\copy postings from '{file}' {options}") == "COPY 1000\n"
        assert psql(tools, ours, CONTENTS[1]) == before

    file.write_text("Ann,1.50\nBob,lots\n")
    complaint = psql(tools, ours, rf"\copy accounts (holder, balance) from '{file}' csv", succeeds=False)
    assert 'COPY accounts, line 2, column balance: "lots"' in complaint
    assert sql(ours, "SELECT count(*) FROM accounts") == [(200,)]


def test_pgbench_runs_its_scripts_in_every_mode_before_and_after_a_failover(tools, shard):
    conninfo = shard.conninfo()
    run(tools / "pgbench", "--initialize", conninfo)
    for failed_over in (False, True):
        if failed_over:
            old_primary = shard.primary()
            shard.kill(old_primary)
            shard.primary(other_than=old_primary)
        for mode in ("simple", "extended", "prepared"):
            scripts = ["-b", "tpcb-like", "-b", "simple-update", "-b", "select-only"]
            keep_history = ["-n"] if failed_over or mode != "simple" else []
            printed = run(tools / "pgbench", *scripts, *keep_history, "-M", mode, "-c", 4, "-t", 25, conninfo)
            assert "processed: 100/100" in printed
    balances = "SELECT sum(abalance) = (SELECT sum(delta) FROM pgbench_history) FROM pgbench_accounts"
    assert psql(tools, conninfo, r"\t", balances).split()[-1] == "t"


def test_a_file_with_the_day_first_loads_under_dmy_and_is_otherwise_named(tools, folder, lone_node):
    ours, file = lone_node.conninfo(), folder / "days"
    psql(tools, ours, "CREATE TABLE days (day date)")

    def load(text, *before):
        file.write_text(text)
        commands = ["TRUNCATE days", *before, rf"\copy days from '{file}' csv"]
        flags = [word for command in commands for word in ("-c", command)]
        done = subprocess.run([tools / "psql", "-X", ours, *flags], capture_output=True, text=True)
        return [str(day) for (day,) in sql(ours, "TABLE days ORDER BY 1")], done.stderr

    assert load("01/02/2024\n25.12.24\n", "SET DateStyle = DMY") == (["2024-02-01", "2024-12-25"], "")
    assert load("01/02/2024\n", "SET DateStyle = MDY") == (["2024-01-02"], "")
    assert load("2024-02-01\n03/03/2024\n")[1] == ""
    days, said = load("01/02/2024\n03/04/2024\n")
    assert days == ["2024-01-02", "2024-03-04"]
    assert said.count("WARNING") == 1 and 'line 1, column day: "01/02/2024"' in said and "DMY" in said
    days, said = load("25/12/2024\n")
    assert days == [] and "DateStyle = DMY" in said
