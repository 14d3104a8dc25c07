"""Drivers that wait on libpq's socket get the whole of each answer over TLS."""

import select

import psycopg


def rows_without_blocking(connection, query):
    """As psycopg and Ruby's pg do: wait for the socket, let libpq read once, and repeat."""
    connection.send_query(query.encode())
    results = []
    while True:
        while connection.is_busy():
            assert select.select([connection.socket], [], [], 60)[0], "the answer's end never came"
            connection.consume_input()
        if (result := connection.get_result()) is None:
            return results[0].ntuples
        results.append(result)


def test_an_answer_of_any_size_ends(machines):
    machines.run("pause")
    machines.sql("CREATE TABLE receipts (id int PRIMARY KEY, body text)")
    machines.sql(
        "INSERT INTO receipts SELECT n, repeat(md5(n::text), 50 + n * 7 % 100) FROM generate_series(1, 80) n"
    )
    conninfo = machines.conninfo()
    for rows in range(1, 81):
        with psycopg.connect(conninfo) as client:  # A new one, whose buffer has not grown.
            assert client.pgconn.ssl_in_use
            assert rows_without_blocking(client.pgconn, f"SELECT * FROM receipts WHERE id <= {rows}") == rows
