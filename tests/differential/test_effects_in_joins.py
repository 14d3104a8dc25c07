"""How often a join calls a function with an effect follows from its plan, in PostgreSQL too."""

from peers import Peer

TABLES = """CREATE SEQUENCE draws; CREATE TABLE jobs (id int PRIMARY KEY);
    CREATE TABLE items (job int, n int);
    INSERT INTO jobs SELECT generate_series(1, 9);
    INSERT INTO items SELECT id, n FROM jobs, generate_series(1, 3) n; ANALYZE jobs, items"""
# OFFSET 0 means nothing, but keeps PostgreSQL from merging a subquery into its reader.
JOINS = [
    "(SELECT a.n FROM items a JOIN items b USING (job) {}) i JOIN jobs ON id = n",
    "(SELECT a.n FROM items a LEFT JOIN items b USING (job) {}) i JOIN jobs ON id = n",
    "jobs LEFT JOIN (SELECT job, a.n FROM items a JOIN items b USING (job) {}) i ON id = job",
]


def rows_and_draws(peer, join):
    peer.run("ALTER SEQUENCE draws RESTART")
    rows = peer.run(f"SELECT count(*) FROM {join} WHERE nextval('draws') + n > 0").rows
    return rows, int(peer.run("SELECT currval('draws')").rows[0][0])


def test_a_join_draws_as_often_as_one_plan_of_postgres(lone_node, postgres):
    ours, theirs = Peer(lone_node.conninfo()), Peer(postgres)
    assert ours.run(TABLES).state == theirs.run(TABLES).state == "00000"
    for join in JOINS:
        merged, apart = (rows_and_draws(theirs, join.format(fence)) for fence in ("", "OFFSET 0"))
        assert merged[0] == apart[0]
        assert merged[1] < apart[1]
        assert rows_and_draws(ours, join.format("")) == apart, join
