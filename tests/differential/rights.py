"""Random roles, grants and policies, and the statements that they should allow, limit or refuse."""

USERS = ["ann", "bob", "cy"]
GROUPS = ["red", "blue", "green"]
ROLES = USERS + GROUPS
PASSING = ["temp1", "temp2"]  # These come and go.
COLUMNS = ["id", "tenant", "n", "note"]
TABLES = ["s.a", "s.b", "s.p", "s.p1"]
VIEWS = ["s.plain", "s.barrier", "s.invoker", "s.stacked"]
SHAPE = "(id int PRIMARY KEY, tenant text, n int, note text)"

SCHEMA = [
    *(f"CREATE USER {name} PASSWORD 'secret'" for name in USERS),
    *(f"CREATE ROLE {name}" for name in GROUPS),
    "CREATE SCHEMA s; GRANT ALL ON SCHEMA s TO PUBLIC",
    f"CREATE TABLE s.a {SHAPE}; CREATE INDEX ON s.a (n); CREATE INDEX ON s.a (tenant); "
    f"CREATE TABLE s.b {SHAPE}",
    f"CREATE TABLE s.p {SHAPE} PARTITION BY RANGE (id)",
    "CREATE TABLE s.p1 PARTITION OF s.p FOR VALUES FROM (0) TO (15); "
    "CREATE TABLE s.p2 PARTITION OF s.p DEFAULT",
    "CREATE TABLE s.members (who text, tenant text); GRANT SELECT ON s.members TO PUBLIC",
    "INSERT INTO s.members VALUES ('ann', 'bob'), ('ann', 'red'), ('bob', 'cy'), "
    "('red', 'ann'), ('cy', 'cy')",
    "CREATE VIEW s.plain AS SELECT * FROM s.a WHERE n > 1",
    "CREATE VIEW s.barrier WITH (security_barrier) AS SELECT * FROM s.b WHERE tenant = current_user",
    "CREATE VIEW s.invoker WITH (security_invoker) AS SELECT * FROM s.a",
    "CREATE VIEW s.stacked AS SELECT id, i.tenant, b.n, b.note FROM s.invoker i JOIN s.b b USING (id)",
    "CREATE FUNCTION s.total() RETURNS text SECURITY DEFINER LANGUAGE sql "
    "AS $$SELECT (current_user IN ('ann', 'red'))::text || count(*) FROM s.a$$",
    "CREATE FUNCTION s.small(n int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN n < 4; END'",
    *(
        f"INSERT INTO {table} SELECT i, (ARRAY{ROLES})[1 + i % 7], i % 8, 'x' || i "
        "FROM generate_series(1, 30) i"
        for table in TABLES[:3]
    ),
]
CLEAN_UP = "DROP SCHEMA s CASCADE"

CATALOGS = [
    """SELECT roleid::regrole::text, member::regrole::text, admin_option, inherit_option, set_option
       FROM pg_auth_members WHERE member >= 16384 ORDER BY 1, 2, 3, 4, 5""",
    f"""SELECT rolname, rolinherit, rolcreaterole, rolbypassrls, rolconnlimit,
        rolvaliduntil = 'infinity' FROM pg_roles
        WHERE rolname = ANY (ARRAY{ROLES + PASSING}) ORDER BY 1""",
    "SELECT tablename, policyname, permissive, roles, cmd, qual IS NULL FROM pg_policies ORDER BY 1, 2",
    "SELECT defaclrole::regrole::text, defaclnamespace = 0, defaclobjtype "
    "FROM pg_default_acl ORDER BY 1, 2, 3",
    """SELECT relname, relowner::regrole::text = ANY (ARRAY['ann', 'red']), relrowsecurity,
       relforcerowsecurity
       FROM pg_class WHERE relnamespace = 's'::regnamespace ORDER BY 1""",
]


class Rights:
    def __init__(self, rng):
        self.rng = rng

    def pick(self, *choices):
        return self.rng.choice(choices)

    def role(self):
        return self.rng.choice(ROLES if self.rng.random() < 0.9 else PASSING)

    def grantee(self):
        return self.pick(self.role(), self.role(), "PUBLIC")

    def columns(self):
        return ", ".join(self.rng.sample(COLUMNS, self.rng.randint(1, 3)))

    def condition(self, table):
        name, number = table.removeprefix("s."), self.rng.randrange(8)
        return self.pick(
            "tenant = current_user",
            "tenant <> session_user",
            "true",
            f"n < {number}",
            f"n = {number} OR tenant = current_user",
            f"id % 3 <> {number % 3}",
            "tenant = current_setting('app.tenant', true)",
            "tenant IN (SELECT tenant FROM s.members WHERE who = current_user)",
            f"EXISTS (SELECT FROM s.members m WHERE m.tenant = {name}.tenant)",
            f"id IN (SELECT id FROM {self.pick('s.a', 's.b')} other WHERE n > {number})",
            "s.small(n)",
            "pg_has_role('red', 'usage') OR n > 5",
            "note IS NOT NULL",
        )

    def policy(self):
        table, name = self.rng.choice(TABLES), self.pick("p", "q", "r")
        command = self.pick("ALL", "ALL", "SELECT", "SELECT", "INSERT", "UPDATE", "DELETE")
        odd = self.rng.random() < 0.05
        using = f"USING ({self.condition(table)})" if command != "INSERT" or odd else ""
        checks = command == "INSERT" or odd or (command in ("ALL", "UPDATE") and self.rng.random() < 0.5)
        check = f"WITH CHECK ({self.condition(table)})" if checks else ""
        kind = self.pick("PERMISSIVE", "PERMISSIVE", "RESTRICTIVE")
        to = self.pick("", "", f"TO {self.role()}", f"TO {self.role()}, {self.role()}")
        return self.pick(
            *[f"CREATE POLICY {name} ON {table} AS {kind} FOR {command} {to} {using} {check}"] * 5,
            f"ALTER POLICY {name} ON {table} {to} {using}",
            f"DROP POLICY {name} ON {table}",
            *[f"ALTER TABLE {table} {self.pick('ENABLE', 'ENABLE', 'ENABLE', 'DISABLE')} ROW LEVEL SECURITY"]
            * 2,
            f"ALTER TABLE {table} {self.pick('FORCE', 'NO FORCE')} ROW LEVEL SECURITY",
        )

    def grant(self):
        relation = self.rng.choice(TABLES + VIEWS)
        on_columns = (
            f"{self.pick('SELECT', 'SELECT', 'INSERT', 'UPDATE', 'REFERENCES', 'ALL')} ({self.columns()})"
        )
        rights = self.pick("ALL", "ALL", "SELECT", "INSERT", "UPDATE", "DELETE", on_columns, on_columns)
        if self.rng.random() < 0.7:
            return f"GRANT {rights} ON {relation} TO {self.grantee()}"
        # An owner's own rights cannot be revoked here, and those two may become owners.
        return f"REVOKE {rights} ON {relation} FROM {self.pick('bob', 'cy', 'blue', 'green', 'PUBLIC')}"

    def membership(self):
        group = self.pick(
            *GROUPS, *GROUPS, self.role(), "pg_read_all_data", "pg_write_all_data", "pg_monitor"
        )
        option, value = self.pick("ADMIN", "INHERIT", "SET"), self.pick("TRUE", "FALSE", "OPTION")
        return self.pick(
            *[f"GRANT {group} TO {self.role()}"] * 2,
            f"GRANT {group} TO {self.role()} WITH ADMIN OPTION",
            f"GRANT {group} TO {self.role()} WITH {option} {value}",
            f"REVOKE {group} FROM {self.role()} {self.pick('', 'CASCADE')}",
            f"REVOKE {option} OPTION FOR {group} FROM {self.role()} {self.pick('', 'CASCADE')}",
        )

    def role_change(self):
        attribute = self.pick(
            *("CREATEROLE", "CREATEROLE", "NOCREATEROLE", "INHERIT", "NOINHERIT", "BYPASSRLS", "NOBYPASSRLS"),
            *("NOBYPASSRLS", "CONNECTION LIMIT 9", "VALID UNTIL 'infinity'", "NOSUPERUSER", "NOREPLICATION"),
        )
        passing = self.rng.choice(PASSING)
        return self.pick(
            f"ALTER ROLE {self.role()} {attribute}",
            f"ALTER ROLE {self.role()} SET lock_timeout = 0",
            f"CREATE ROLE {passing} {attribute} {self.pick('', 'IN ROLE red', 'ROLE bob', 'ADMIN cy')}",
            f"DROP ROLE {passing}",
        )

    def ownership(self):
        owner = self.pick("ann", "red")
        kind, right = self.pick(("TABLES", "SELECT"), ("TABLES", "INSERT"), ("FUNCTIONS", "EXECUTE"))
        scope = f"FOR ROLE {owner} {self.pick('', 'IN SCHEMA s')}"
        return self.pick(
            f"ALTER TABLE {self.rng.choice(TABLES + VIEWS)} OWNER TO {owner}",
            f"ALTER FUNCTION s.total OWNER TO {owner}",
            f"ALTER DEFAULT PRIVILEGES {scope} GRANT {right} ON {kind} "
            f"TO {self.pick('bob', 'blue', 'PUBLIC')}",
            f"ALTER DEFAULT PRIVILEGES {scope} REVOKE {right} ON {kind} "
            f"FROM {self.pick('bob', 'blue', 'PUBLIC')}",
        )

    def change(self):
        """For a superuser."""
        return self.pick(*[self.policy, self.grant] * 3, self.membership, self.role_change, self.ownership)()

    def filter(self, prefix=""):
        number = self.rng.randrange(8)
        return self.pick(
            "true",
            f"{prefix}id = {self.rng.randrange(35)}",
            f"{prefix}n > {number}",
            f"{prefix}n = {number} OR {prefix}id = {number * 3}",
            f"{prefix}tenant = '{self.role()}'",
            f"{prefix}note LIKE '%{number}'",
        )

    def read(self):
        one, other = self.rng.choices(TABLES + VIEWS, k=2)
        join = self.pick("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
        table = self.rng.choice(TABLES)
        return self.pick(
            f"SELECT * FROM {one} WHERE {self.filter()}",
            f"SELECT {self.columns()} FROM {one} WHERE {self.filter()}",
            f"SELECT count(*) FROM {one}",
            f"SELECT max(id) FROM {one}",
            f"SELECT x.id, y.n FROM {one} x {join} {other} y ON x.id = y.n WHERE {self.filter('y.')}",
            f"SELECT id FROM {one} x WHERE EXISTS (SELECT FROM {other} y WHERE y.id = x.n)",
            f"WITH w AS (SELECT id FROM {one}) SELECT id FROM w UNION SELECT n FROM {other}",
            f"SELECT id FROM {table} WHERE {self.filter()} FOR {self.pick('UPDATE', 'SHARE')}",
            f"SELECT to_json(x)::text FROM {table} x",
            "SELECT s.total()",
            f"SELECT row_security_active('{table}'), has_any_column_privilege('{one}', 'update'), "
            f"has_column_privilege('{one}', 'n', 'select'), has_table_privilege('{one}', 'insert')",
            f"SELECT pg_has_role('{self.rng.choice(ROLES)}', "
            f"'{self.pick('member', 'usage', 'set', 'set with admin option')}')",
            "SELECT current_user, session_user, current_setting('role'), current_setting('is_superuser')",
        )

    def write(self):
        table, key, number = self.rng.choice(TABLES), self.rng.randrange(1, 40), self.rng.randrange(8)
        tenant = self.pick("current_user", f"'{self.role()}'")
        returning = self.pick("", "", "RETURNING id", "RETURNING *", "RETURNING 1")
        conflict = self.pick(
            *("", "", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO NOTHING"),
            f"ON CONFLICT (id) DO UPDATE SET n = {self.pick(number, 'excluded.n', 't.n + 1')}",
        )
        change = self.pick(f"n = {number}", "n = (n + 1) % 8", f"tenant = {tenant}", "note = NULL")
        if table == "s.p1":  # A row outside its bounds would be wrong in two ways.
            key %= 15
        return self.pick(
            f"INSERT INTO {table} AS t VALUES ({key}, {tenant}, {number}, 'new') {conflict} {returning}",
            f"INSERT INTO {table} AS t (id, n) VALUES ({key}, {number}) {conflict} {returning}",
            f"UPDATE {table} SET {change} WHERE {self.filter()} {returning}",
            f"UPDATE {table} t SET n = 3 FROM s.members m WHERE m.tenant = t.tenant",
            f"UPDATE s.p SET id = id + 100 WHERE id = {key} {returning}",
            f"DELETE FROM {table} WHERE {self.filter()} {returning}",
        )

    def session(self):
        return self.pick(
            *[f"SET ROLE {self.rng.choice(ROLES)}"] * 3,
            *("RESET ROLE", "SET ROLE NONE", "RESET ALL", "DISCARD ALL"),
            f"SET app.tenant = '{self.role()}'",
            f"SELECT set_config('role', '{self.rng.choice(GROUPS)}', {self.pick('true', 'false')})",
        )

    def creation(self):
        """What the default privileges give, to be rolled back."""
        return [
            "CREATE TABLE s.fresh (n int REFERENCES s.b)"
            if self.rng.random() < 0.3
            else "CREATE TABLE s.fresh (n int)",
            "CREATE FUNCTION s.made() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "SELECT has_table_privilege(r, 's.fresh', 'select'), "
            "has_table_privilege(r, 's.fresh', 'insert'), "
            f"has_function_privilege(r, 's.made()', 'execute') FROM unnest(ARRAY{ROLES}::name[]) r",
        ]

    def step(self):
        """Statements for one of USERS."""
        kind = self.rng.random()
        if kind < 0.45:
            return [self.read()]
        if kind < 0.75:
            return [
                "BEGIN",
                self.write(),
                self.read(),
                self.pick("ROLLBACK", "ROLLBACK", "ROLLBACK", "COMMIT"),
            ]
        if kind < 0.82:
            return [self.session()]
        if kind < 0.85:
            local = self.pick(f"SET LOCAL ROLE {self.rng.choice(GROUPS)}", "SET LOCAL row_security = off")
            return [
                "BEGIN",
                local,
                self.read(),
                "SAVEPOINT s",
                self.session(),
                "ROLLBACK TO s",
                self.read(),
                "COMMIT",
            ]
        if kind < 0.88:
            return ["BEGIN", *self.creation(), "ROLLBACK"]
        if kind < 0.9:
            return [f"COPY (SELECT id FROM {self.rng.choice(TABLES)} ORDER BY id) TO STDOUT"]
        return [self.pick(self.membership, self.membership, self.role_change, self.policy, self.ownership)()]
