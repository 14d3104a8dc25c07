"""A dump keeps roles, grants and policies, whether PostgreSQL or Tideline loads it."""

from harness import sql
from postgres import postgres_program
from test_pg_dump import dump
from test_postgres_tools import psql, run

RIGHTS = """
CREATE USER ann PASSWORD 'x' CREATEROLE CONNECTION LIMIT 5 VALID UNTIL '2099-01-01 00:00Z';
CREATE ROLE tenants; GRANT tenants TO ann WITH INHERIT TRUE, SET FALSE; GRANT pg_monitor TO ann;
CREATE TABLE accounts (id int PRIMARY KEY, owner text, iban text);
CREATE TABLE members (who text, tenant text);
INSERT INTO accounts VALUES (1, 'a', 'x'), (2, 'b', 'y'), (3, 'a', 'z');
INSERT INTO members VALUES ('ann', 'a');
GRANT SELECT (id, owner) ON accounts TO tenants; GRANT SELECT ON members TO tenants;
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON accounts TO tenants
  USING (EXISTS (SELECT FROM members m WHERE m.tenant = owner AND who = current_user));
CREATE POLICY small ON accounts AS RESTRICTIVE FOR SELECT USING (id < 3);
COMMENT ON POLICY own ON accounts IS 'Each sees his own';
ALTER TABLE accounts RENAME owner TO tenant;
CREATE VIEW seen WITH (security_barrier, security_invoker) AS SELECT id FROM accounts;
GRANT SELECT ON seen TO ann;
ALTER DEFAULT PRIVILEGES FOR ROLE tenants GRANT SELECT ON TABLES TO ann;
ALTER DEFAULT PRIVILEGES FOR ROLE tenants REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE tenants IN SCHEMA public GRANT USAGE ON SEQUENCES TO ann
"""
FACTS = [
    "SELECT policyname, permissive, roles::text, cmd FROM pg_policies ORDER BY 1",
    "SELECT obj_description(oid, 'pg_policy') FROM pg_policy ORDER BY 1",
    "SELECT relrowsecurity, relforcerowsecurity, reloptions FROM pg_class "
    "WHERE relname IN ('accounts', 'seen') ORDER BY 1",
    "SELECT defaclobjtype, unnest(defaclacl)::text FROM pg_default_acl ORDER BY 1, 2",
    "SELECT has_column_privilege('ann', 'accounts', c, 'select') FROM unnest(ARRAY['id', 'iban']) c",
    "SELECT pg_has_role('ann', 'tenants', o), pg_has_role('ann', 'pg_monitor', o) "
    "FROM unnest(ARRAY['usage', 'set']) o",
    "SELECT rolcreaterole, rolconnlimit, rolvaliduntil FROM pg_roles WHERE rolname = 'ann'",
]


def test_rights_survive_a_dump(folder, lone_node, new_shard, postgres):
    source = lone_node.conninfo()
    sql(source, RIGHTS)
    roles = run(postgres_program("pg_dumpall"), "--roles-only", "--restrict-key=fixed", "-d", source)
    # The targets have their own superuser.
    lines = [line for line in roles.splitlines() if "ROLE tideline" not in line]
    script = "\n".join(lines) + "\n" + dump(source, "--no-owner")
    (folder / "dump.sql").write_text(script)
    for target in (postgres, new_shard("copy").up(standbys=0).conninfo()):
        psql(postgres_program("psql").parent, target, file=folder / "dump.sql")
        for fact in FACTS:
            assert sql(target, fact) == sql(source, fact), fact
        assert sql(f"{target} user=ann password=x", "TABLE seen") == [(1,)]
    shown = run(
        postgres_program("psql"), source, "-c", r"\d accounts", "-c", r"\dp", "-c", r"\ddp", "-c", r"\drg"
    )
    assert "m.tenant = accounts.tenant" in shown
