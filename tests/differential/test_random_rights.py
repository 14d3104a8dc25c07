"""Roles, grants and policies from a seed, beside PostgreSQL."""

import random

from peers import Pair, Statement, Tally
from rights import CATALOGS, CLEAN_UP, PASSING, ROLES, SCHEMA, USERS, Rights
from test_differential import SEEDS

FAILURE = "SELECT 1 / 0"
ONCE_DIFFERENT = (12075, 400560)


def has_half_of_an_upsert(postgres, role, upsert):
    """PostgreSQL overlooks pg_write_all_data if a grant gives just one of an upsert's two rights."""
    table = upsert.split()[2]
    read = ["id", *(["n"] if ".n" in upsert else []), *(["tenant", "n", "note"] if "*" in upsert else [])]
    holds = f"""SELECT FROM pg_class WHERE oid = '{table}'::regclass
        AND pg_has_role('{role}', 'pg_write_all_data', 'usage')
        AND (SELECT bool_and(has_column_privilege('{role}', oid, c, 'select')) FROM unnest(ARRAY{read}) c)
        AND (SELECT count(DISTINCT privilege_type) FROM aclexplode(relacl)
             WHERE privilege_type IN ('INSERT', 'UPDATE')
             AND (grantee = 0 OR pg_has_role('{role}', grantee, 'usage'))) = 1"""
    return bool(postgres.run(holds).rows)


def play(rng, admin, servers, tally):
    source, history = Rights(rng), []

    def check(pair, who, text):
        statement = Statement(text, ordered=False)
        upserters = pair.theirs.run("SELECT current_user").rows if "DO UPDATE" in text else []
        ours, theirs = pair.ours.run(statement), pair.theirs.run(statement)
        if not text.startswith(("SELECT", "WITH", "COPY")) and theirs.state == "00000":
            history.append(f"{who}: {text}")
        # A statement that is wrong in two ways may report either.
        if {ours.state, theirs.state} in (
            {"42501", "42P17"},
            {"42501", "42704"},
            {"42501", "42710"},
            {"42501", "42601"},
            {"42704", "42601"},
        ):
            return
        if theirs.message == "no possible grantors":  # It calls that an internal error.
            theirs.state = "42501"
        # PostgreSQL lets anyone give a function to the role that owns it already.
        if "FUNCTION s.total OWNER" in text and (ours.state, theirs.state) == ("42501", "00000"):
            return
        refused = [each.message.startswith("permission denied for table") for each in (ours, theirs)]
        if refused == [False, True] and any(
            has_half_of_an_upsert(admin.theirs, role.decode(), text) for [role] in upserters
        ):
            pair.ours.run(FAILURE)
            return
        # PostgreSQL does not check the rights of a barrier view that it has optimised away.
        if refused == [True, False] and "s.barrier" in text and theirs.tag == b"SELECT 0":
            pair.theirs.run(FAILURE)
            return
        same = tally.record(f"{who}: {text}", ours, theirs)
        assert same, "\n".join([*history, *tally.differences, *tally.refusals])

    for text in SCHEMA:
        check(admin, "admin", text)
    users = {name: Pair(*(f"{each} user={name} password=secret" for each in servers)) for name in USERS}
    try:
        for _ in range(40):
            check(admin, "admin", source.change())
        for _ in range(60):
            check(admin, "admin", source.change())
            for name in rng.choices(USERS, k=8):
                for text in source.step():
                    check(users[name], name, text)
        for text in CATALOGS:
            check(admin, "admin", text)
    finally:  # An open transaction would hold up the clean-up.
        for pair in users.values():
            pair.ours.connection.finish()
            pair.theirs.connection.finish()


def forget(peer):
    peer.run(CLEAN_UP)
    for owner in ("ann", "red"):
        defaults = f"ALTER DEFAULT PRIVILEGES FOR ROLE {owner}"
        for kind in ("TABLES", "FUNCTIONS"):
            peer.run(f"{defaults} REVOKE ALL ON {kind} FROM bob, blue, PUBLIC")
        peer.run(f"{defaults} GRANT EXECUTE ON FUNCTIONS TO PUBLIC")
    for group in (*ROLES, *PASSING, "pg_read_all_data", "pg_write_all_data", "pg_monitor"):
        for member in ROLES + PASSING:
            peer.run(f"REVOKE {group} FROM {member} CASCADE")
    assert peer.run(f"DROP ROLE IF EXISTS {', '.join(ROLES + PASSING)}").state == "00000"


def test_random_roles_grants_and_policies(lone_node, postgres):
    servers, tally = (lone_node.conninfo(), postgres), Tally()
    admin = Pair(*servers)
    for seed in (*SEEDS, *ONCE_DIFFERENT):
        print("seed", seed)
        try:
            play(random.Random(seed), admin, servers, tally)
        finally:
            forget(admin.ours)
            forget(admin.theirs)
    print(tally.states)
    assert tally.states["00000"] > tally.states["42501"] > 0
