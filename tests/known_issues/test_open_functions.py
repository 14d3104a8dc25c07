"""Open bugs of functions."""

from known_issues import known_issue, shows_the_bug


@known_issue("a set-returning function in SQL runs to its end, where PostgreSQL runs it row by row")
def test_a_function_in_a_select_list_stops_at_the_limit(lone_node):
    lone_node.sql("""CREATE SEQUENCE s;
        CREATE FUNCTION draw() RETURNS SETOF bigint LANGUAGE sql
            AS $$SELECT nextval('s') FROM generate_series(1, 3)$$;
        SELECT draw() LIMIT 1""")
    with shows_the_bug():
        assert lone_node.sql("SELECT nextval('s')") == [(2,)]
