"""Open bugs in which sessions take memory or processor time without a bound."""

from pathlib import Path

from harness import connect
from known_issues import known_issue, shows_the_bug


def ticks_of(node, session, statement):
    def ticks():
        user, system = Path(f"/proc/{node.pid('n1')}/stat").read_text().rsplit(")")[1].split()[11:13]
        return int(user) + int(system)

    before = ticks()
    session.execute(statement)
    return ticks() - before + 1


@known_issue("a change loads the whole catalog for each partition that is partitioned itself")
def test_the_work_of_a_new_column_is_linear_in_partitioned_partitions(lone_node):
    def ticks_for(count):
        table = f"by_{count}"
        with connect(lone_node.conninfo(), autocommit=True) as session:
            session.execute(f"CREATE TABLE {table} (day int, n int) PARTITION BY LIST (day)")
            for day in range(count):
                session.execute(f"""CREATE TABLE {table}_{day} PARTITION OF {table} FOR VALUES IN ({day})
                    PARTITION BY LIST (n)""")
            return ticks_of(lone_node, session, f"ALTER TABLE {table} ADD COLUMN memo text")

    few, many = ticks_for(60), ticks_for(480)
    with shows_the_bug():
        assert many / 480 <= 2 * few / 60


@known_issue("a sum of mixed scales cannot take a row back, so each frame is added up anew")
def test_the_work_of_a_sliding_frame_is_linear(lone_node):
    query = """SELECT sum(round(n, n % 2)) OVER (ORDER BY n ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
        FROM generate_series(1, {}) n"""
    with connect(lone_node.conninfo(), autocommit=True) as session:
        few, many = (ticks_of(lone_node, session, query.format(rows)) for rows in (4000, 32000))
    with shows_the_bug():
        assert many / 32000 <= 2 * few / 4000
